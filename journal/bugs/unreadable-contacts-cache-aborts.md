# An unreadable contacts cache aborted the process

Found by a model, as a tester. With EIO on `contacts`, every start died of SIGABRT.

**Cause.** `load_record` threw on the network thread.

**Fix.** An unreadable `contacts`, `supernode-cache` or `uptime-history` counts as absent, with a warning. The other
records are read only at construction, or never threw.

**Test.** `StateSync.UnreadableCacheIsAbsent`, `test_unreadable_caches_count_as_absent`.

**Cost.** None.
