# An applied write could be reported as refused after 1,024 starts of a clone

**Found by** a model, by reading. A write was applied, and its reply was lost. A clone whose process counter was 1,024 higher resumed twice. The retransmission got `superseded`, which promises that the write is never applied.

**Cause.** The session row keeps the previous session's counter modulo 1,024, and so took the clone's session, which had written nothing, for the writer's.

**Fix.** Under the log rules of 0.4, that counter saturates at 1,023, which identifies no session.

**Cost.** After 1,022 starts under one login, a write that a takeover overtakes gets `outcome_unknown` instead of `superseded`.

**Test.** `WriteOutcomeTest.AppliedWriteIsNotRefusedAfterManyStartsOfAClone` failed before.
