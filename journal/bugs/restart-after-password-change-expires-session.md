# A device that restarted before its replacement lost its certificate

**Found by** an outside tester, a model, on real processes, in the first version of [the certificate's expiry](snapshot-dials-after-password-change.md).

Absent witnesses blocked the replacement, and the device restarted. The directory expired the certificate of the running device, which could then not be called.

**Cause.** Only the session that had sent the password change extended the certificate.

**Fix.** A restored session extends it too, and the directory serves that before the grant. An answer also ends the back-off of the resume.

**Cost.** One request every 3 s until the replacement.

**Test.** `DelayedReplacementTest.RestartedDeviceReplacesItsCertificateBeforeItExpires` failed before.
