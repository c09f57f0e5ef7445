# `remove-replicas` kept only a replica with retired keys

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Replica 0 had missed a rotation. `remove-replicas --keep 1` succeeded, and no replica served. After a restart,
replica 0 served with the retired keys.

**Cause.** The count changed once the remaining stores were caught up and verified. A replica has since gained three more reasons
not to serve: retired keys, lag, and an unconfirmed digest.

**Fix.** A change of the count uses `is_up_to_date`. A reduction also needs the highest serial on each remaining replica: one that has
missed only `finish` serves, but refuses the retired keys only because the others report it. The command refuses at once, and
names the replica.

**Test.** `ReductionKeepsNoReplicaThatRedirectsOrHasOutdatedKeys` and `test_removal_keeps_no_replica_that_missed_a_step` failed before
the fix. The tester's script passes.

**Cost.** A removal waits for the files, and an addition for added replicas with usable keys.
