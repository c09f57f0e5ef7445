# `invisible` ended the call of a session with an expired certificate

**Found by** an outside tester, a model, as a gap in [an earlier fix](expired-certificate-fails-commands-in-call.md). A user changed the password in a call with a stranger, was paused for over 12 s, and chose `invisible`. Both ends got `call_ended` with `superseded`.

**Cause.** The expiry raises the row's login epoch, and the choice was stored with that. The stranger saw a sign-out in an epoch above the call's, and took it for a takeover.

**Fix.** The choice is stored with the login epoch of the row's last session. That holds only for a user with an open replacement: a first version without this condition changed the replay of a log of 0.3, which `ReleasedLogTest` showed.

**Test.** `PasswordChangeTest.InvisibilityEndsNoCallOfAnExpiredCertificate`.
