# A ring that a shutdown ended in an outage was never listed

**Found by** an outside tester, a model. The user next signed in on another device.

**Cause.** The shutdown sent `HUNG_UP`, so the caller reported nothing, and the only report waited on a device that got no further session.

**Fix.** A shutdown ends an incoming ring with `SIGNED_OUT`, which the caller reports. Both applications see the same reasons as before. [The rule](../decisions/missed-call-rule.md) has the options and the cost.

**Test.** `MissedCallTest.RingThatAShutdownEndsIsListedAlthoughThatDeviceNeverReturns`.
