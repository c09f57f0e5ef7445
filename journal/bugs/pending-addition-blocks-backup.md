# Restarts during an addition left every store unconfirmed, and backups were refused

**Found by.** A model, as a tester of the fixes. It is a regression of [the backup's confirmation](backup-of-unconfirmed-store.md).

**Symptom.** After `add-replicas` from three to five, replica 2 crashed, replicas 0 and 1 restarted, and the added ones started. Four
replicas served, but `backup` was refused for as long as replica 2 was down.

**Cause.** A confirmation needed a majority of the five addresses, although the committed count was still three. The two reopened
stores stayed unconfirmed, so [their copies reported no digest](differing-store-spreads-by-checkpoint.md), and three reports never came.

**Fix.** A majority of the replicas below the committed count also confirms a store, as it did before the command. Using that smaller
majority throughout was rejected by reasoning, for three reasons:

| Rule that stays | Otherwise |
|---|---|
| An added replica counts only toward the larger majority | A store that came to differ while it ran, and its copy, would confirm each other |
| Only the larger majority outvotes | Two of five and the other three could outvote each other, and leave no store |
| A committed count of one confirms nothing while there are more addresses | A differing store would confirm itself, and its next copy would outvote a sound one |

**Test.** `test_stores_are_confirmed_during_an_addition` failed before the fix: the backup was refused. Three new cases of
`DigestComparisonTest` cover the table. The tester's script now holds (one run).

**Cost.** The test takes 18 s. By reasoning: a replica that has not yet stored the new count confirms by the old one, and stores that are first
compared after the count became five still need the larger majority.

## An addition to a single replica

A model suspected this by reading, and it was reproduced on real processes, once for each row. The restart followed `add-replicas`,
and preceded the start of the added replicas.

| Addition | Absent replicas | Restart | `backup` before the fix |
|---|---|---|---|
| 1 to 5 | 4 | Yes | **Refused** |
| 1 to 5 | 4 | No | Succeeds |
| 1 to 3 | 2 | Yes | Succeeds |
| 3 to 5 | 4; 2 and 4 | Yes | Succeeds |
| 3 to 5 | 2 | No | Succeeds |

**Cause.** The reopened store was unconfirmed, and its three copies reported no digest while replica 4 was absent. They voted, so
the backup needed three reports.

**Fix.** At a committed count of 1, after the 4 s of waiting, one report of the source's digest suffices if no reachable store differs
from another. A single replica's backup never had more than that. The store stays unconfirmed, so the rules for copies are unchanged.

**Test.** `test_single_replica_is_backed_up_while_an_added_one_is_absent` failed before the fix.
`SingleReplicaIsDisputedByAnAddedOneThatDiffers` is new.

**Cost.** Such a backup takes 4 s longer.
