# A call to an unreachable SIP phone left no record

**Found by** an outside tester, a model. The phone had been killed, or its NAT mapping had expired.

**Cause.** The stack's own timeout or transport error became a plain `reject`.

**Fix.** A failure without a ring is missed as `offline`. [The rule](../decisions/missed-call-rule.md) has the options and the cost.

**Test.** `test_every_call_that_the_phones_user_has_not_declined_is_missed`, `MissedCallTest.RingThatTheApplicationEndsWithoutItsUserIsListed`.
