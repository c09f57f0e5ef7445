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
