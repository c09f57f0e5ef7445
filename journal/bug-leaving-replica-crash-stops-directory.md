# A crash during a change between 1 and 3 replicas can stop the directory

**Found by.** A model, as a tester.

**Symptom.** During `remove-replicas --keep 1`, the second leaving replica was killed right after the removal of the
first. Replica 0 then acknowledged no write.

**Cause.** etcd 3.4 changes one voter at a time, so every path between one and three voters has two, which need each
other. The placeholder cannot help: it never votes.

**Result.** Open. The directory waits until that replica restarts, or for `recover`. Two ways to let replica 0 form
alone were considered, and neither was built. Making it the only participant earlier loses writes: with three voters,
the leaving two can commit without it. Doing so later leaves a window of one commit, as now. What remains is a formation
that trusts the member list of its own log. That is a new rule for safety, which no model checks yet.

**Test.** `ExpectedFailureCrashOfTheLastLeavingReplicaStopsNoWrite`. The tester's test on real processes fails at
ff51f76 and today.

**Cost.** None.
