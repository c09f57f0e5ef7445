# An interrupted add-replicas could not be repeated

**Found by.** A model, as a tester.

**Symptom.** The second run failed with "replica.toml exists already".

**Cause.** It refused every existing `replica.toml`.

**Fix.** It accepts one that has the same index and addresses, and no data yet.

**Test.** `test_addition_is_repeated_after_each_of_its_steps`. At ff51f76 that fails at an earlier step, and the
tester's own test with the message above. Once, strace also killed the fixed command at each `openat` (145), `fsync`
(31) and `rename` (14) of its main thread, and each repetition succeeded.

**Cost.** None.
