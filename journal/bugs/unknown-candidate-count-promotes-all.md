# After a restart without the directory, one client promotes every candidate that it knows

**Found by** an outside tester, a model. Six supernodes and 24 candidates restart without the directory. A firewall cuts one client from all that serve, and eight candidates serve within 55 s.

**Cause.** `FallbackPolicy::evaluate_starvation` always promotes if there are at most three candidates. That count is not stored, so it is 0 after a restart until the directory returns.

**Fix.** A peer that has no count takes its cached candidates for all if they are under seven, and otherwise assumes 24. One of the eight that a client caches then serves for it in a minute. The count is still not stored,
which would have changed a format. [The replacement budget](../decisions/replacement-budget.md) uses the same count.

**Cost.** In that state, a detached client that needs a new supernode finds none in the first minute in a third of the cases, by calculation.

**Test.** `PromotionBudgetTest.OneClientPromotesFewAfterARestartInAnOutage` was the expected failure.
