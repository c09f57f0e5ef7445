# A replica that crashes every minute fires no alert

**Found by** an outside tester, a model. A replica was killed five times, 63 s apart. Prometheus saw ten changes of `up`, two of `cedarline_directory_serving`, and fired no alert.

**Cause.** `ReplicaUnstable` counts changes of `cedarline_directory_serving`, which a dead process does not export. No rule counts restarts.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `test_replica_that_crashes_every_minute_fires_an_alert` in `tests/e2e/test_operator_known_issues.py` is expected to fail.
