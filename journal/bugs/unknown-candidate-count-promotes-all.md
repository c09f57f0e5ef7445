# After a restart without the directory, one client promotes every candidate that it knows

**Found by** an outside tester, a model. Six supernodes and 24 candidates restart without the directory. A firewall cuts one client from all that serve, and eight candidates serve within 55 s.

**Cause.** `FallbackPolicy::evaluate_starvation` always promotes if there are at most three candidates. That count is not stored, so it is 0 after a restart until the directory returns.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `ElectionKnownIssueTest.ExpectedFailureOneClientPromotesFewAfterARestartInAnOutage` is expected to fail.
