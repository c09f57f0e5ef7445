# A call's audio stopped while a peer waited for its disk

Found by a model, as a tester. With syncs of 1.5 s, a `set_presence` of a party or of its relay stopped the audio for
3 s.

**Cause.** The network thread blocked until the record was durable.

**Fix.** [Commits](../decisions/durable-writes.md) have a completion callback. No input of a peer waits for a write.

**Test.** `test_call_continues_while_a_presence_waits_for_the_disk_and_a_retry_succeeds`,
`StateSync.LoopRunsWhileACommitWaitsForTheDisk`.

**Cost.** None. Reads of the state directory, at a start and a sign-in, are still synchronous.
