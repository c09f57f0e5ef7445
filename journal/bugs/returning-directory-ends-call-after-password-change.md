# The directory's return ended a call after a password change and a restart

**Found by** an outside tester, a model, on real processes of version 0.3.

A device changed its password during a call, and restarted during an outage. Its next call ended as `superseded` when the directory returned.

**Cause.** Only a granted session postponed its replacement during a call. A restored session's background resume is itself the replacement.

**Fix.** A restored session that needs a replacement starts no attempt during a call or a dial. A resume that keeps the old key was rejected: as the duplicate of an earlier attempt that has committed,
it would get the new login epoch certified for the revoked key.

**Cost.** Account commands fail with `unavailable` until that call ends. An attempt that was open when the call began can still end it.

**Test.** `DelayedReplacementTest.CallOfARestartedDeviceOutlastsTheReturnOfTheDirectory` failed before.
