# A call just after an unregistration was `rejected` and not listed

**Found by** an outside tester, a model. The call came 0.5 s after the phone had unregistered.

**Cause.** The session lingered for 2 s, and a ring without a phone got a plain `reject`.

**Fix.** The session lingers only after a call. A ring without a phone is missed as `offline`. [The rule](../decisions/missed-call-rule.md) has the options and the cost.

**Test.** `test_every_call_that_the_phones_user_has_not_declined_is_missed`.
