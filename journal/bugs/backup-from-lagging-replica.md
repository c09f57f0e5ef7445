# A backup lacked acknowledged writes

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With a slow disk or a paused etcd on the replica that `--config` named, `backup` succeeded, and its
restore lacked writes that were acknowledged up to 11 s earlier.

**Cause.** The source exported whatever it had applied. Its status only said that its watch had started once.

**Fix.** The source reads the log's last revision through the quorum, and exports only when its store holds that
revision in the same generation (`checkpoint_export.cpp`). After 4 s it refuses, and `backup` tries the next replica.
A configuration takes a revision that no store records, so the source also appends a digest request. Testing
`is_lagging` was rejected: it leaves the detection delay.

**Test.** `test_backup_has_the_writes_that_the_local_replica_lacks` failed before the fix.

**Cost.** One quorum read and one digest comparison for each backup. `ExportCheckpoint` has a new request field, which
a replica of ff51f76 ignores: a backup from such a replica has the old guarantee.
