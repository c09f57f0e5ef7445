# The first fix for lost notices was incomplete

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A device that was replaced during a suspend of 7 s kept its session if one supernode stayed down, if it had no
UDP, or after earlier restarts.

**Cause.** Only a restarted primary caused a validation, and the limit for claims dropped the excess.

**Fix.** See [the first report](restart-loses-acknowledged-notice.md), which also has the remainder and the cost, and
[the next](late-link-after-suspend-loses-notice.md).

**Test.** `NoticeContinuityTest.ReplacedDeviceLearnsOfItInTime` and `ClaimOverTheRateLimitIsDeferred` failed before the fix.

**Cost.** See those entries.
