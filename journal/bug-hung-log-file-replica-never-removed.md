# A replica on which only etcd's files hung was never removed

**Found by.** A model, as a tester.

**Symptom.** With I/O hanging on one follower's WAL or database, the restart of another replica stopped the directory.

**Cause.** The probe of [the earlier fix](bug-hung-disk-replica-never-removed.md) synced only `data_dir` itself.

**Fix.** It also syncs the newest WAL file and the database, and so waits for the same write as etcd.

**Not fixed.** By the code, the probe sees neither a read that hangs while writes work, nor a hang of only a file of the
store.

**Test.** The two new cases of `test_replica_whose_disk_hangs_is_removed` failed before the fix. The tester's script
passes.

**Cost.** Two more syncs every 2 s.

## Outcome

The probe now also syncs the store's newest WAL file and one table file in turn, and reads the first page of each probed file past the page cache. The case `store` of
`test_replica_whose_disk_hangs_is_removed` is new. No test has a read that hangs while writes work. One hung page further into a file stays unseen. The cost is two more syncs and four reads every 2 s.
