# A sign-in near a distant replica got `superseded` after the other device's grant

**Found by** an outside tester, a model: 23 of 24 sign-ins at a replica 0.45 s from the others.

**Cause.** That replica's log clock lags by the link's delay. The first challenge was admitted by a later time than the one that it carried, and its renewal took the carried time for an upper bound.

**Fix.** A date includes the bound on its replica's skew: [the rule](../decisions/login-intervals.md). Such a sign-in is granted, or gets `login_order_unknown` and wins when it is repeated.

**Test.** `LoginSkewTest.LaggingClockRefusesNoNewerLoginAsSuperseded`. It calls the new signature, so it could not run without the fix; the model's `UNBOUNDED_LAG` and the tester's script fail without it.
