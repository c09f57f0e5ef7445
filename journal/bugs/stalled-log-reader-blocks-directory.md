# A stalled log reader on one host blocked the whole directory

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With one replica's standard error full, the other two could not form a directory. With that pipe closed,
its etcd died at each start.

**Cause.** The supervisor's threads blocked in the log's write, while the replica still answered. etcd inherited the
descriptor, and Go ends a program at EPIPE on it.

**Fix.** `runtime::write_log` waits 100 ms for a full output, then drops lines and later says how much. etcd writes to
a pipe that the replica forwards in the same way. A log file on a hung disk still blocks; the replica then counts as
blocked.

**Test.** Both tests of `test_log_output.py` failed before the fix.

**Cost.** Log lines are lost while nobody reads them. One more thread.
