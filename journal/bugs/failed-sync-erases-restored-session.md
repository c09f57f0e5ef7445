# Failing syncs erased the session that a cancellation had put back

**Found by** a model, as a tester. Ann was signed in, and syncs began to fail after the rename of bob's record. His sign-in was
[cancelled](refused-sign-in-replaces-stored-session.md), and the peer was killed. The next start had no user.

**Cause.** The write of ann's record failed while the second thread was still unlinking bob's. `DeviceStore` then loaded bob's record and
queued an erasure, which ran after that thread had written ann's. If the write failed even before the withdrawal, the thread had no record to write.

**Fix.** During the unlink, `load_record` returns the replacement. The replacement is the latest requested record, even if its write has failed.

**Tests.** `StateSync.WithdrawnSessionIsNotLoadedDuringItsUnlink` and `WithdrawnSessionIsReplacedByARecordWhoseWriteHasAlreadyFailed` failed before.
On real processes with an unlink of 100 ms, ann was resumed in 0 of 8 runs before, and in 8 of 8 after.

**Cost.** Two copies of the session record in memory.
