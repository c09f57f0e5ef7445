# recover chose a log that no store could follow

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** `recover` reported success, nothing served, and a second `recover` refused because there was a leader.

**Cause.** The plan took the highest log without regard to the stores, and a leader counted as a working directory.

**Fix.** Offers carry the revisions that their log spans. Under an override the source is the highest log that an
offered store can follow, or a newer store; without one, the replicas wait. `recover` then promises no copy, and returns
only when a replica serves. A quorum that has had no usable store for 30 s stops, so that `status` gives advice.

**Test.** `RecoveryPassesOverALogThatNoStoreCanFollow` and `LogThatNoStoreCanFollowWaitsForTheOperator` failed before
the fix. `DataWatchdogTest` covers the stop.

**Cost.** Two fields in an offer.
