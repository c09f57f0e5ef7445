# After a restore, a device with no successor was told `superseded`

Found by a model, as a tester, on the first call after a restore. No other device existed.

**Causes.** Three were reproduced.

1. A device resumes when the directory no longer knows its session. It did so by the path of a repeated `sign_in`, which ends
   calls as `superseded`, at both ends.
2. That resume could overtake a request of the lost session, which the directory then refused as `superseded`.
3. The directory's refusal names no epoch, so the device took the next one for that of [its own login](bug-own-login-reported-as-superseded-after-restore.md).
   After a restore that is the one above the floor.

**Fix.** A lost session ends as a signed-out one does: `call` fails with `not_signed_in`, and a connected call ends as `signed_out`.
An overtaken request fails with `not_signed_in`. The device computes its login's epoch from the floor in its challenge.

**Tests.** The three of `LostSessionTest`, and `RunningPeerRestoreTest.RefusalBeforeTheOwnGrantReportsNoOtherDevice`, failed before.

**Cost.** None.

**Open.** A device that was off while it was replaced, after the backup, can resume after the restore. If it does so before the lost
login has learned of the restore, that one gets `superseded`: a newer session exists, but no newer login. It needs the password either way, but an
unattended peer exits. `RestoreTest.ExpectedFailureLostLoginIsNotSupersededByItsPredecessor` shows it.

Answering `not_signed_in` until the first login after a loss made that test pass, and broke
`DeviceReplacedBeforeTheBackupIsSupersededAfterItsSuccessorHasResumed`, so [a replaced unattended peer would win](bug-replaced-unattended-peer-wins-after-restore.md)
again. Telling the two apart needs each user's epoch in the backup, stored at the first resume. That was not tried: notices and tickets name only the new
epoch, so a running device would still be told `superseded`.
