# A late answer to an earlier validation ended the retries of a later one

Found by a model, as a tester, by reading. It was not seen on real processes.

**Cause.** Any success ended the retries once the required request had been sent, also that of a request from before the silence or claim.
If the required request then failed, a replaced device kept its session until the next periodic validation.

**Fix.** The validator counts its requirements. Only the success of a request that was sent after the latest one ends the retries.

**Test.** `SessionValidatorTest.LateAnswerToAnEarlierRequestEndsNoRetries` failed without the fix and passes with it.

**Cost.** The retries that were omitted.
