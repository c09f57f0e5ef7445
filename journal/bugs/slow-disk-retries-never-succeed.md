# On a slow disk, no retry of `set_presence` or `change_password` succeeded

Found by a model, as a tester. With syncs of 3 s, every attempt got `storage_failure`.

**Cause.** Each attempt started a whole new write: a refused presence was rolled back, and a password change drew
another nonce.

**Fix.** [Commits](../decisions/durable-writes.md) keep a refused presence as a synced temporary file. A password change keeps its
nonce, and [replaces it afterwards](copied-state-survives-password-change.md).

**Test.** `StateSync.RetryOfARefusedPresenceNeedsOnlyTheSecondSync`,
`WriteOutcomeTest.RetriedPasswordChangeSucceedsOnASlowDiskAndRevokesACopy`, and the end-to-end test of
[K24](disk-wait-stops-call-audio.md).

**Cost.** `set_presence` can now reply `outcome_unknown`.
