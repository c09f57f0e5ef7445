# On a slow disk, `~Client` took 21 s

Found by a model, as a tester, with syncs of 3 s. The bound is 15 s.

**Cause.** The state store's destructor waited for every outstanding write.

**Fix.** It waits until 14 s after the start of the shutdown. A sync cannot be interrupted, so the write in progress
ends on a detached thread. The session and the presence are written first, as before.

**Test.** `StateSync.DestructorLeavesAStalledWriteAtTheShutdownDeadline` failed without the fix. The tester's script
holds: the peer exited after 14.8 s.

**Cost.** The remaining writes are lost, as in a kill. The directory stays locked until the last write ends, and the
kernel may delay the process's exit for a sync.
