# A sign-in near a distant replica got `superseded` after the other device's grant

**Found by** an outside tester, a model: 23 of 24 sign-ins at a replica 0.45 s from the others.

**Cause.** That replica's log clock lags by the link's delay. The first challenge was admitted by a later time than the one that it carried, and its renewal took the carried time for an upper bound.

**Fix.** A date includes the bound on its replica's skew: [the rule](../decisions/login-intervals.md). In the tester's script, none of the 12 sign-ins gets `superseded` now, but none is granted either: each gets `login_order_unknown`, and must be repeated. A device that is 0.45 s from the leader cannot prove that it followed a grant by milliseconds.

**Test.** `LoginSkewTest.LaggingClockRefusesNoNewerLoginAsSuperseded`. It calls the new signature, so it could not run without the fix; the model's `UNBOUNDED_LAG` and the tester's script fail without it.
