# A stop of the gateway lost the missed call of a ringing phone

**Found by** an outside tester, a model. SIGTERM came during the ring, and the list stayed empty.

**Cause.** The gateway submitted `hang_up`, which counts as the user's decision.

**Fix.** It leaves the ring to the shutdown of the account's peer. [The rule](../decisions/missed-call-rule.md) has the options and the cost.

**Test.** `test_every_call_that_the_phones_user_has_not_declined_is_missed`.
