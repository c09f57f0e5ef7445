# `check-reboot` passes although the remaining replicas have no Raft link

**Found by** an outside tester, a model. Ports 7402 and 7403 are blocked between the two followers, and 7401 is not. The check passes for the leader, and no write succeeds once that stops.

**Cause.** `find_spare_replicas` reads `reachable_replicas`, which comes only from `PeerMonitor`'s polls of the control port. `PeerForwarder` does not report its failed connections.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `test_reboot_is_refused_if_the_other_replicas_have_no_raft_link` in `tests/e2e/test_operator_known_issues.py` is expected to fail.
