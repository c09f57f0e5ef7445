# Idle client connections took the descriptors that the store needs

**Found by.** A model, as a tester.

**Symptom.** Under a limit of 1,024 descriptors, the store failed again and again. A supernode could not write its state
files.

**Cause.** The connection limits ignored `RLIMIT_NOFILE`.

**Fix.** On replicas and supernodes they follow it, and leave a reserve. A replica logs `open_file_limit_small` under
about 20,000.

**Test.** `test_idle_connections_stop_neither_the_store_nor_a_join` and
`test_idle_connections_leave_a_supernode_descriptors` fail at ff51f76. The tester's script passes.

**Cost.** Under a limit of 1,024, a replica has 425 TCP clients at most.
