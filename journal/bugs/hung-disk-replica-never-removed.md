# A replica whose disk hung was never removed

**Found by.** A model, as a tester.

**Symptom.** With one file system frozen, the restart of another replica stopped the directory.

**Cause.** A replica counted as present while it answered status requests, which read only memory.

**Fix.** A thread syncs `data_dir` every 2 s. A replica answers no status request once that or a log line has waited for
10 s, or a voter's supervising thread for 30 s. The others then remove it, and its `/health` says `blocked`. With 1 of
1, 1 of 3 and 2 of 3 disks hung, `status` showed each such replica as `not_serving`.

**Test.** `test_replica_whose_disk_hangs_is_removed` fails at ff51f76. `VoterWhoseSupervisorIsBlockedIsRemoved` and
`test_replica_whose_log_file_hangs_is_removed` each failed with its check reverted. The tester's script passes.

**Cost.** The syncs. The removal takes over 20 s, not 10 s as after a crash.
