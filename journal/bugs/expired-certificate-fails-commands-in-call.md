# After its certificate had expired, a device failed every account command until its call ended

**Found by** an outside tester, a model, on real processes, in the first version of [the certificate's expiry](snapshot-dials-after-password-change.md).

The device was paused for 15 s after a password change during a call. `block_user` then failed with `unavailable`.

**Cause.** The expiry ended the session at the directory, and the replacement waits for the end of the call.

**Fix.** The expiry keeps the session's id, and the directory serves its requests. Its secret is only in the process's memory, so no copy gains by that.

**Cost.** A device that never returns leaves an entry in each replica's memory and store, until the user's next login.

**Test.** `PasswordChangeTest.SessionOfAnExpiredCertificateKeepsItsAccountCommands` failed before.
