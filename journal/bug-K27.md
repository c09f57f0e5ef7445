# Untested faults of etcd's mapped file, and damaged files outside data_dir

**Found by.** A model; the manual stated it as a limit.

**Symptom.** EIO in etcd's memory-mapped reads had no test. A damaged `replica.toml`, `network.toml` or key file stops
its replica.

**Cause.** The disk mock intercepts only system calls. Those files are not replicated.

**Result.** A failed read of a mapped page raises SIGBUS, as a read past a truncation does. With the leader's database
truncated, etcd died of SIGBUS, and the replica rejoined with every write; a real EIO was not injected. The second part
stays open, with no attempt in code. A replica learns its index and the others' addresses from `replica.toml`, and
proves its identity with `keys/`, so without those it can fetch nothing. `network.toml` alone could be fetched, which
would be a new feature. The other replicas keep serving.

**Test.** `test_etcd_whose_mapped_database_cannot_be_read_is_replaced` passes, at ff51f76 too.
`test_replica_with_a_damaged_network_file_needs_no_operator` is expected to fail.

**Cost.** None.
