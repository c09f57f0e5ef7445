# A foreign `data_dir` without a network id replaced the directory

**Found by.** A model, as a tester, after [the first fix](foreign-data-dir-replaces-directory.md).

**Symptom.** One of three replicas started with the `data_dir` of a single replica of commit ff51f76, which had once been
restored. All three then served its accounts. With a foreign disk of three replicas they waited, but `recover` chose it.

**Cause.** Its configuration named only itself, and only participants could object to a plan. The formation gave it this
network's id, and its history number then abandoned the other disks.

**Fix.** Without an id, the numbers of a disk count only against disks with which it shares a generation.
`find_unrelated_replica` blocks any other plan, whether the other disk participates or not, and also under an override;
`recover` refuses at once. If a majority has logs with this network's id, the unrelated disk is provably the faulty one:
it is withheld, and the others serve. A disk with the id is no longer taken for outdated by one without.

**Test.** Both cases of `ForeignSingleReplicaTest`, and `WithoutANetworkIdReplacesNothing`, failed before the fix. The
tester's script passes.

**Cost.** If no majority has the id, the replicas wait until the operator empties the foreign disk.
