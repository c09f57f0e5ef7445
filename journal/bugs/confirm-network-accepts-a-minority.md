# After a resize, `confirm-network` accepts a minority

**Found by** an outside tester, a model. It reports a majority for 2 of 6 replicas after a growth from three, and for 0 of 3 if only removed replicas have loaded the file.

**Cause.** Without a quorum, `Redirector::refresh_view` leaves `replica_count` 0, and `confirm_network` uses the outdated count of the operator's copy. It also counts replica indices at or above the count.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `test_removed_replicas_confirm_no_configuration` in `tests/e2e/test_operator_known_issues.py` is expected to fail. It shows the case of removed replicas.
