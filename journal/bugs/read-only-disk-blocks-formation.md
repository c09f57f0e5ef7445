# A read-only disk blocked the formation

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After a power loss, a replica with a read-only file system exited at each start, and the others waited for
it.

**Cause.** The clean-up of `data_dir` and the lock in `runtime_dir` were fatal, and came before the first offer.

**Fix.** A media error in the clean-up is logged. An interrupted installation is undone when the log or store is next
opened. With a failed `runtime_dir`, the replica locks it read-only and puts its sockets in `/dev/shm`.

**Test.** Both cases of `test_others_form_with_the_log_of_a_read_only_disk` failed before the fix.

**Cost.** None.
