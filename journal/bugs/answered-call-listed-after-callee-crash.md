# An answered call was listed after a crash of the callee

**Found by** an outside tester, a model. The caller lost its network before the answer, and the callee was killed 8 s after it.

**Cause.** The callee voided the caller's report only at the call's end, up to 20 s later.

**Fix.** It does so once its answer has been unconfirmed for 1 s. [The rule](../decisions/missed-call-rule.md) has the options and the cost.

**Test.** `MissedCallTest.AnswerThatTheCallerMissesIsNotListedAfterACrashOfTheCallee`.
