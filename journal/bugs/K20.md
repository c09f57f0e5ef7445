# After the loss of the whole pool, calls rang again only after 41 s

**Found by** a model, in the [audit](../results/audit.md): all four supernodes were killed, and two new peers were left.

**Cause.** Every cached supernode is dead, so only the directory knows the new ones. A client asked it after 3-6 s,
and then backed off to 6-12, 12-24 and 24-48 s. A supernode that was promoted just after the second request was found
by the third, up to 42 s after the loss. That back-off is meant for millions of clients.

**Fix.** For a minute after a client has lost its attachments, the back-off is limited to 200 ms for each supernode
that the directory has counted, and at least 3 s. The first answer still counts the dead ones, so it measures the
population. One failed request restores the full back-off.

A client whose last attachments all ask it to leave also reports a mass failure to its election after 500 ms, as it
does for silent ones. Candidates then promote themselves during the handover.

**Tests.** `ReplacedPoolTest.ClientsOfASmallPoolFindANewSupernodeWithin5Seconds`, and
`PoolLossTest.CandidatesServeBeforeADrainingPoolHasExited`.

**Cost.** Up to 1,400 requests a second at the directory, for a minute. Pools of 240 or more behave as before. After an
outage of over a minute, a supernode at a new address is still found only within 48 s.

**Run.** Both tests failed without the fix. The audit's case was not repeated on real processes.
