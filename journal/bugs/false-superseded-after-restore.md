# After a restore, a device with no successor was told `superseded`

Found by a model, as a tester, on the first call after a restore. No other device existed.

**Causes.** Three were reproduced.

1. A device resumes when the directory no longer knows its session. It did so by the path of a repeated `sign_in`, which ends
   calls as `superseded`, at both ends.
2. That resume could overtake a request of the lost session, which the directory then refused as `superseded`.
3. The directory's refusal names no epoch, so the device took the next one for that of [its own login](own-login-reported-as-superseded-after-restore.md).
   After a restore that is the one above the floor.

**Fix.** A lost session ends as a signed-out one does: `call` fails with `not_signed_in`, and a connected call ends as `signed_out`.
An overtaken request fails with `not_signed_in`. The device computes its login's epoch from the floor in its challenge.

**Tests.** The three of `LostSessionTest`, and `RunningPeerRestoreTest.RefusalBeforeTheOwnGrantReportsNoOtherDevice`, failed before.

**Cost.** None.

**Open.** A device that was off while it was replaced, after the backup, can resume after the restore. If it does so before the lost
login has learned of the restore, that one gets `superseded`: a newer session exists, but no newer login. It needs the password either way, but an
unattended peer exits. `RestoreTest.ExpectedFailureLostLoginIsNotSupersededByItsPredecessor` shows it.

Answering `not_signed_in` until the first login after a loss made that test pass, and broke
`DeviceReplacedBeforeTheBackupIsSupersededAfterItsSuccessorHasResumed`, so [a replaced unattended peer would win](replaced-unattended-peer-wins-after-restore.md)
again.

A second attempt told the two apart by the row's `generation`, which a resume does not change. Storing the backup's epoch instead would change what a
replayed log entry writes. While no password login had followed the loss, a refusal named that generation. The device stored the one of its own challenge, and took
`superseded` for `not_signed_in` unless its own was lower. The test above then passed, as did both tests of replaced devices.

A running device still got `superseded`: `ExpectedFailureRunningLostLoginIsNotSupersededByItsPredecessor`. It ends its session on a notice or a
ticket, which name only the new epoch. To cover it, a replaced device would have to await the directory before it reports a takeover, which the 5 s do not allow while it is cut
off, or both signed formats would have to change. Unattended peers are nearly always running, and the rest needs a new format of the `session` file, so it was not kept.

## Outcome

Fixed by the second attempt, now that tickets, notices and refusals carry a login tag. The tag of a resume includes the generation of its login, and the
`session` file stores a lower bound of the own. Only a loss lets a resume have a lower one, so the device then resumes, and is refused as `not_signed_in`.
The directory stores nothing new. Both expected failures are ordinary tests now. A device that logged in with release 0.2 has no stored generation until its next login.
