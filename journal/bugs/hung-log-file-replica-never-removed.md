# A replica on which only etcd's files hung was never removed

**Found by.** A model, as a tester.

**Symptom.** With I/O hanging on one follower's WAL or database, the restart of another replica stopped the directory.

**Cause.** The probe of [the earlier fix](hung-disk-replica-never-removed.md) synced only `data_dir` itself.

**Fix.** It also syncs the newest WAL file and the database, and so waits for the same write as etcd.

**Not fixed.** By the code, the probe sees neither a read that hangs while writes work, nor a hang of only a file of the
store.

**Test.** The two new cases of `test_replica_whose_disk_hangs_is_removed` failed before the fix. The tester's script
passes.

**Cost.** Two more syncs every 2 s.

## Outcome

The probe now also syncs the store's newest WAL file and one table file in turn, and reads the first page of each probed file past the page cache. The case `store` of
`test_replica_whose_disk_hangs_is_removed` is new. No test has a read that hangs while writes work. One hung page further into a file stays unseen. The cost is two more syncs and four reads every 2 s.

Probing could not cover every page, so the store now times its own reads (`disk/pending_read.hpp`), and the probe no longer reads table files. Any read of a table file that lasts 10 s
blocks the replica, whether it serves a request, a compaction or the scrub. `test_hung_read_of_a_table_file_is_detected[16384]` failed before. The cost is a clock read and two atomic writes for each
read from the disk. Still unseen: a table file of a release without page checksums, until a compaction replaces it, and a later page of etcd's database while etcd goes on answering.
