# A newly elected sole supernode was itself uncallable for seconds

**Found by** a model, as a tester: 5 to 9 s.

**Cause.** Its client learned its own address only from the directory, after the back-off of a client without supernodes.

**Fix.** A peer that is elected while it has no healthy attachment puts its own address first in its cache.

**Rejected.** The same for operator-run peers. Nearly every one qualifies, because its first attach requests are still open. Two
simulated tests then failed, one for an additional hint update; two others changed if it applied only to an empty pool.

**Tests.** `ElectedPeerAttachesToItselfAndUpdatesItsHintWithin1Second` failed before. On real processes, the only peer of a network was
callable 10.8 s after its promotion before, and within 0.1 s after.

**Cost.** Such a peer takes one of its own slots, and sends a hint update. When four supernodes died beside 60 candidates, the means of
80 seeds after 4 s were 13.8 promotions and 3 requests for supernodes before, and 12.9 and 15 after.

## An operator-run peer that is the only supernode

It still waited for its first back-off of 3 to 6 s. On real processes it attached 4.8 to 5.4 s after it began to serve, and 1.6 to 2.8 s after a restart
(three runs each). Other clients are not affected.

| Attempt: it attaches to itself if | Result |
|---|---|
| The directory names no other supernode when it begins to serve | Within 1 s. But so does each of several that start together, and `CandidatesReplaceALostPoolWithin4Seconds` (21 promotions, limit 20) and `LateRingIsAFailure` failed. |
| A later sample names only this peer | No other test changed, but that sample comes too late: 3.8 to 4.6 s. |

The first would also attach more supernodes to themselves, which [hides a block of UDP](self-attachment-hides-udp-block.md).

**Fix.** It attaches to itself if it still knows no other supernode, and has no attachment, 0.7 s after it began to serve. Supernodes that start together have heard of each other by then.
This was not run on real processes.

**Test.** `SoleOperatorRunPeerTest.AttachesToItselfWithin1Second` was the expected failure.
