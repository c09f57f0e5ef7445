# An operator's command sometimes crashed after it had done its work

**Found by.** A run of `.ci/run`.

**Symptom.** `add-replicas` ended with SIGSEGV and no output in `test_add_replicas`, once. The kernel's log had shown one
such fault before, of an unknown process.

**Cause.** The fault was in gRPC's thread `event_engine`, in `pthread_rwlock_rdlock` of a null lock. OpenSSL clears its
global locks in its exit handler, and gRPC's threads outlive `main` ([gRPC issue
38539](https://github.com/grpc/grpc/issues/38539)). That is inferred: no stack was saved, and about 1,400 repetitions, some
with a delayed exit and delayed threads, did not crash.

**Fix.** `main` flushes its streams and calls `quick_exit`, which runs no exit handler. `OPENSSL_INIT_NO_ATEXIT` would come
too late, because a shared library initializes OpenSSL before the program starts.

**Test.** `test_exit_runs_no_finalizer_of_a_library` failed before. It shows that the handler does not run, not the crash.

**Cost.** A leak checker or profiler that reports in an exit handler reports nothing for `cedarline`. The unit tests are
separate programs.
