# A deleted runtime_dir kept other replicas from rejoining

**Found by.** A model, as a tester.

**Symptom.** After the leader's `runtime_dir` was deleted, it went on serving, but no restarted replica could catch up.

**Cause.** etcd's sockets were gone, and nothing noticed.

**Fix.** The replica checks its lock file each second, and exits with a message if it is gone. The service manager
restarts it. It has lost its lock too, so it should not go on.

**Test.** `test_replica_whose_runtime_dir_is_deleted_exits_and_rejoins` failed before the fix.

**Cost.** One restart.
