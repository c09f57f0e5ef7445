# A crash during a change between 1 and 3 replicas can stop the directory

**Found by.** A model, as a tester.

**Symptom.** During `remove-replicas --keep 1`, the second leaving replica was killed right after the removal of the
first. Replica 0 then acknowledged no write.

**Cause.** etcd 3.4 changes one voter at a time, so every path between one and three voters has two, which need each
other. The placeholder cannot help: it never votes.

**Fix.** At a count of 1, with two voters and no leader for five election timeouts, replica 0 stores a configuration of
itself alone, stops its member, and forms a generation (`recovery/sole_participant.cpp`). Every commit needed its member,
which has run without interruption, so its log is complete and no later commit is possible. `models/two_voters.pml` came
first. Making it the only participant earlier loses writes: with three voters, the other two can commit without it.

This also covers a removal that begins within a second of a crash, in which the leader took the dead replica for running
and removed the other, and a crash of the second voter while the third catches up.

A model, as a tester, then found a regression and two gaps, each now with a test in `reconfiguration_test.cpp` that failed before:

| Symptom | Fix |
|---|---|
| In an addition to five with two not yet started, a pause of the second voter stopped the directory | Replica 0 gives up its member only if the formation can follow |
| If the second voter restarted at once, the ordinary watchdog stopped the member first | That stop stores the configuration too |
| At a count of 1, one empty disk among several participants needed an operator | It takes replica 0's disk, or two. No other replica may become the only voter |

**Still open.** During an addition, from when replica 0 has stored the third voter's id until it has applied the
promotion, which is a few commits. It may have acknowledged the promotion, and the other two may then be a quorum:
`IGNORED_PROMOTION` is that trace. Asking the third replica as well was considered: it may have been removed since,
without having stored that. The directory waits until the crashed replica restarts, or for `recover`.

A second review found, by reasoning alone, that the window could be narrowed but not closed. The promotion cannot be committed
unless replica 0's WAL holds it, so replica 0 could pause its member and search there. But if it holds the entry as a follower,
it cannot tell a leader that committed and was cut off from one that died first. That leaves one commit, for a second reader of
etcd's membership entries on which safety would depend. It was not built.

**Test.** `CrashOfTheLastLeavingReplicaStopsNoWrite`, `RemovalRightAfterACrashStopsNoWrite` and
`CrashWhileTheThirdCatchesUpStopsNoWrite` failed before the fix.
`ExpectedFailureCrashDuringThePromotionOfTheThirdStopsNoWrite` shows the rest.

**Cost.** An outage of 4.0 to 4.4 s in four runs on real processes, instead of an unbounded one. In an addition, the formation still needs all replicas but one.

## Outcome

The state no longer exists: [the count does not change in place from or to one replica](../decisions/signed-history.md#one-replica-no-longer-grows-in-place).
