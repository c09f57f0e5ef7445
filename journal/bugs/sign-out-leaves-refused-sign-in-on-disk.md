# `sign_out` succeeded, and the next start signed in

Found by a model, as a tester. On a stalled disk `sign_in bob` got `storage_failure`, and ann's `sign_out` got `ok`.
After a kill, the peer started as bob.

**Cause.** The revocation of the active session counted in place of the erasure, although the disk held another record.

**Fix.** It counts only if no abandoned enrollment may be on the disk. That enrollment is
[revoked too](refused-sign-in-replaces-stored-session.md).

**Test.** `CancelledSignInTest.SignOutFailsWhileTheDiskMayHoldItsRecord` failed without the fix. The tester's script holds.

**Cost.** Such a `sign_out` fails with `storage_failure` even if both revocations have arrived.
