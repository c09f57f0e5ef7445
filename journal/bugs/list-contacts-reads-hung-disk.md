# A read of a hung state directory stopped the peer

**Found by** an outside tester, a model, on real processes. With each `openat` delayed by 30 s, `list_contacts` took 30 s, and the peer's call ended.

**Cause.** Only writes had a thread of their own. `list_contacts`, a ring under a witness permit, a resume and a password sign-in read files on the network thread.

**Fix.** The client's store reads every file before its threads start, and keeps a copy of what it writes. It holds the directory's lock, so the copy is exact. Asynchronous reads would have added a waiting state to each of those callers.

**Cost.** The files' size in memory: some kilobytes at a client, and about 7 MB at a witness of the largest network.

**Test.** `StateSync.LoopReadsNoFileAfterTheStart`.
