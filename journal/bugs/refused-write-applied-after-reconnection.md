# A write that failed with `unavailable` was applied later

Found by a model, as a tester. A device without a route got "the request could not be sent". The route returned just
afterwards, and the write committed.

**Cause.** The runner decided that nothing had been sent from the socket's counter, while a link still held a
tunnelled copy for its handshake.

**Fix.** A link drops a queued copy at the request's deadline. `DirectoryClient` decides for each write, at that
deadline: no datagram has left since its start, and the uplink's queue is empty.

**Test.** `WriteOutcomeTest.WriteThatCouldNotBeSentIsNotSentLater`, and the sequential models.

**Cost.** None.
