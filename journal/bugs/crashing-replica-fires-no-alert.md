# A replica that crashes every minute fires no alert

**Found by** an outside tester, a model. A replica was killed five times, 63 s apart. Prometheus saw ten changes of `up`, two of `cedarline_directory_serving`, and fired no alert.

**Cause.** `ReplicaUnstable` counts changes of `cedarline_directory_serving`, which a dead process does not export. No rule counts restarts.

**Fix.** The rule also counts the changes of a replica's `up`, and the resets of its counter of applied entries, which show a restart between two scrapes.

**Tests.** `test_replica_that_crashes_every_minute_fires_an_alert`, and a case of `alert-rule-tests.yml`.
