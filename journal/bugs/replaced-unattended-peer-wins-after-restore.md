# After a restore, a replaced unattended peer displaced its successor

Found by a model, as a tester. The old machine got `not_signed_in` and used its password, so the new one exited with status 3.

**Cause.** Until a user's first sign-in after a loss, every other device was told that its login might have been lost.

**Fix.** That failure now ends with the stored session's epoch. A lost login has a higher one, so a device whose last grant
has a lower one reports `superseded`. The client compares them, because replicas of ff51f76 drop a longer resume request,
while its clients ignore the end of a failure.

**Tests.** `RestoreTest.DeviceReplacedBeforeTheBackupIsSuperseded` failed before, with and without a key renewal.
`DeviceWhosePasswordChangeWasLostIsNotSuperseded` covers equal epochs. The tester's script passes. `recover` was not run.

**Cost.** A device whose last grant was stored by ff51f76 has no epoch, and still gets `not_signed_in`. A refused renewal
shows the epoch to anyone; `get_location` already shows it to every account.
