# A foreign single replica with its keys replaced the stores of an upgraded directory

**Found by.** A model, as a tester.

**Symptom.** At the upgrade from commit ff51f76, replica 0 started with the `data_dir` and key file of another network's single
replica, and served alone. The other two moved their stores to `replaced-1`, downloaded its store, and then advised moving their
data away. With network ids they kept their stores, but gave the same advice, also after replica 0 was repaired.

| Cause | Fix |
|---|---|
| Any higher history abandoned a position without a network id | `find_replacement_objection` takes the key file's id, and refuses a generation that is foreign to it. No store with a foreign id is downloaded |
| A foreign quorum made a sound replica withhold its disk, until its restart | It waits, and names the foreign replica. It withholds only against [a majority's keys](foreign-key-leader-locks-out-sound-replicas.md), until another replica has its own |
| A configuration with a foreign id could name a lagging replica as the only participant, which then formed without acknowledged writes | `find_key_conflict` blocks that plan |

The third was found by reading, and shown only in the simulated tier.

**Test.** Both cases of `RunningForeignSingleReplicaReplacesNoStore`, and `WithItsKeysLetsNoReplicaFormAlone`, failed before the
fix. `WithholdingEndsOnceTheMajorityHasTheRightKeys` was added after it. The tester's script holds. No model has key files.

**Open.** Sound replicas wait until the operator stops a foreign replica that serves alone, although they are a majority
(`ExpectedFailureMajorityServesBesideAForeignSingleReplica`).

**Attempt.** A formation needs each participant's offer and acceptance, and a replica that serves publishes neither. So `get_view` replaced the
status of a foreign voter at a count of 1 by a withheld offer that accepts the own plan (15 lines). In the simulated tier, both expected
failures then passed, as did a case with one sound replica behind the other. Both cases of `RunningForeignSingleReplicaReplacesNoStore`
failed, because they expect the wait and its message. No lost write was seen. It is not kept, as riskier than the bug:

- The sound replicas no longer name the foreign one, which keeps serving another network at this one's address.
- It invents an acceptance. The formation's safety rests on each participant having published the plan's hash, and no model has key files
  to check an exception.

The wait loses no write, names the replica, and follows an operator's error.

## Outcome

The foreign replica now gives way itself, so no acceptance is invented. If its count is 1 and a majority of its addresses has another network's keys, it stops its member and
withholds its disk, as a foreign replica without a network id always did. That costs nothing: with a count of 1 and several addresses, it serves no client.

My first version still waited. The withheld replica found its own history newer than the plan's, and never accepted. It now leaves that check to the replicas with the plan's keys.

The expected failure is an ordinary test, beside `ReplicaThatIsBehindKeepsEveryWriteBesideAForeignSingleReplica`. `RunningForeignSingleReplicaReplacesNoStore` expects the wait only while one sound replica runs.
This ran only in the simulated tier.
