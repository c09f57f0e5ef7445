# The configuration of a foreign `data_dir` let one replica form alone

**Found by.** A model, while it wrote `models/network_ids.pml`. `TRUSTED_CONFIGURATION` is the trace.

**Symptom.** Replica 2 of three started with the `data_dir` of another network's single replica of commit ff51f76. Replica 0,
which had missed the last writes, then served alone without them, and replica 1 was told to move its data away.

**Cause.** [The earlier fix](foreign-disk-of-ff51f76-replaces-directory.md) checked only the source. The foreign
configuration had the highest numbers, and named only replica 0, so the source was a disk of this network.

**Fix.** The disk with the newest configuration has to pass the same check as the source. An override does not use that
configuration.

**Test.** Both cases of `ForeignConfigurationTest` failed before the fix, with a contradicted history. On real processes, with
a `data_dir` that commit ff51f76 had restored, 5 s of acknowledged writes were lost before the fix, and none after it.

**Cost.** As in the earlier entry: if no majority has the network's id, the replicas wait until the foreign disk is emptied.
