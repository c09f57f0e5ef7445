# After a key rotation, the sign-out of a login of version 0.3 revoked nothing

**Found by** an outside tester, a model, on real processes, in the first version of [pending revocations](../decisions/pending-revocations.md).

The device was off during a rotation, and signed out before its renewal. The command succeeded, and a copy resumed.

**Cause.** Such a login proved itself by its device secret, whose generation was retired. The directory answered as for a device that owns nothing.

**Fix.** Its revocation keeps the device key, and is encrypted with it.

**Cost.** Until the confirmation, a reader of that state directory could resume. The revocation then ends that session too.

**Test.** `EarlierLoginTest.SignOutOutlastsAKeyRotation` failed before.
