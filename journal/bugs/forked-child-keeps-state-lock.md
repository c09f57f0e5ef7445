# A forked child kept the state directory locked

**Found by** an outside tester, a model. A Python program started a `multiprocessing` worker, destroyed its client, and could not create another.

**Cause.** `DirectoryLock` released its `flock` only by closing the descriptor, of which the child had a copy.

**Fix.** The destructor unlocks, but only in the process that took the lock. A POSIX record lock is not inherited, but would exclude neither a second client in one process nor version 0.3.

If the parent is killed, a child that has not called `exec` still holds the lock until it exits.

**Test.** `DirectoryLock.ForkedChildNeitherKeepsNorReleasesIt`.
