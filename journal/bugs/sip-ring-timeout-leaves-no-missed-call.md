# A call that rang out on a SIP phone counted as declined

**Found by** an outside tester, a model. The phone replied 480 after 20 s.

**Cause.** Every status but 486 and 600 became a plain `reject`.

**Fix.** Only 603 and 607 do. Any other failure ends the call with `no_answer`. [The rule](../decisions/missed-call-rule.md) has the options and the cost.

**Test.** `test_every_call_that_the_phones_user_has_not_declined_is_missed`, `MissedCallTest.RingThatTheApplicationEndsWithoutItsUserIsListed`.
