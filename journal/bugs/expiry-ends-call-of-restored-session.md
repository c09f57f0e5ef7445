# The expiry of a certificate ended the call of a restored session

**Found by** an outside tester, a model, as a gap in [an earlier fix](expired-certificate-fails-commands-in-call.md). A device restarted before its replacement, postponed its resume for a call, and was paused for 15 s. The call ended with `superseded`.

**Cause.** After an expiry, the directory served only a granted session, and answered a restored one with `stale_state`.

**Fix.** `is_restored_session_served` also accepts a later process of the expired login, if it has the owner's token. The password change has replaced that token, so an earlier copy of the state directory lacks it. The rule was not model-checked.

**Test.** `DelayedReplacementTest.CallOfARestartedDeviceOutlastsTheExpiry`.
