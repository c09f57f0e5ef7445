# A full batch of takeover notices was 2 bytes too large for a link

**Found by** an outside tester, a model: 42 of 80 replaced devices stayed signed in.

**Cause.** A notice of 54 sessions has 1,152 bytes, and a link carries 1,150. The `static_assert` covered only the replica's datagram, and the link dropped the payload silently.

**Fix.** 53 sessions, and a `static_assert` against the link's limit. That costs 2% more signatures in a burst.

**The kind.** A link counts each oversized payload. Every GoogleTest test fails if the count has risen, and so does `simulate`; a peer's metrics show it. An assertion would let another peer's input abort the process.
A replica now also drops a reply that exceeds its envelope, where it would have aborted. No request is known that causes one, so that has no test.

**Test.** `TakeoverNoticeSizeTest.FullBatchFitsOnALink`.
