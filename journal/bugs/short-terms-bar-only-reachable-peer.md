# After a few short terms, the only reachable peer waited for minutes

**Found by** a model, as a tester. One public peer served three behind symmetric NATs, and its user signed out for 30 s, four times. The first call rang 3, 36, 100 and 221 s
after the sign-ins. Commit ff51f76 does the same.

**Cause.** Each short term doubles the back-off, up to 32 minutes. [An empty pool ends it](firewalled-peers-displace-only-reachable-peer.md),
but the other peers served untested, and so were listed. The rule that promotes a peer for a starved client waited for the back-off.

**Fix.** A starved client shortens the back-off to 15 s from the end of the term, if the peer's last sample counted at most 8 supernodes and 3 candidates.
The flap count stays, and larger pools are unchanged.

**Tests.** `OnlyReachablePeerServesAgainWithin30SecondsAfterEachShortTerm` failed before, at the third term. `StarvedClientDoesNotShortenTheBackoffInALargePool`
guards the limit. With the fix, the tester's script rang after 5, 6, 1 and 2 s.

**Cost.** In such a pool, a client that is detached, or claims to be, can promote an unstable peer again 15 s after each of its terms.
