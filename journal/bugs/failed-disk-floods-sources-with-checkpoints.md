# One failed disk made the other replicas rewrite their stores

**Found by** a tester, a model, on the unchanged programs.

**Symptom.** A replica whose `data_dir` failed with EIO asked for 72 checkpoints in 60 s. Each healthy replica wrote 1,330 MiB instead of 6, and its table files grew from 186 to 1,033 MiB. On disks of 1 GiB, a sixth of the writes failed.

**Cause.** A download asked for its checkpoint before it touched its own disk, released it only after a success, and was repeated within a second. Each checkpoint flushes the source, and an abandoned one keeps the compacted files for 30 s.
For EIO that was a regression of [the lasting rebuild](../decisions/lasting-rebuild.md); the case of a full disk is older.

**Fix.** The receiver creates its directory first. A download that fails for any cause but the connection releases its checkpoint, and doubles the wait before the next, from 0.5 to 30 s.

**Considered.** A written and synced probe file would refuse a full disk, on which the download must first delete the old store.

**Cost.** After a disk that was full or failed only on writes is repaired, its rebuild starts up to 30 s later.

**Test.** `test_receiver_with_a_failing_disk_costs_its_sources_few_checkpoints` failed before.
