# An interrupted recover blocked the directory for good

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** `recover` reached one of two replicas. After the third had returned, no formation was possible.

**Cause.** An override ended only with a leader, and offers with different overrides do not combine.

**Fix.** An override expires after 10 s in which an excluded replica answers, or an included one is missing or offers
another. It then leaves the offer. Meanwhile `status` blames no disk.

**Test.** `OverrideOfAnInterruptedRecoveryExpires` failed before the fix. `RandomProceduresTest` interrupts and repeats
the command.

Seed 3365 of `RandomProceduresTest` later showed that a repeated command could expire at the first one's deadline. Each now
has its own; `RepeatedRecoveryDoesNotExpireWithTheInterruptedOne` failed before.

**Cost.** If an included replica is down for 10 s, `recover` has to be repeated.
