# One account's gossip filled the pool's views

**Found by** a model tester. A client sent 40 exchanges a second, each with 24 unused addresses. Supernodes then referred
clients only to those, and 30 s after half of the pool died, 11 of 12 clients lacked attachments.

**Cause.** A supernode merged the entries of every request, and a view keeps the newest.

**Fix** (`GossipFilter`). A request counts only if its sender states a load. An account has one address in the view, and its
entries are merged once in 60 s, or 5 s in a pool of up to 32. In such a pool, a supernode takes an address only if it
has itself stated a load, or the directory lists it; it tries one unknown address with each exchange.

False loads could still demote a needed pool down to three of its members. A supernode now leaves for a surplus only
while its own load is below its target.

**Tests.** `FalseGossipTest`; all six cases failed without the fix.

**Cost.** A supernode of a small pool may start two exchanges in place of one.

**Not covered.** An account that claims the role is chosen as a partner like any supernode, and its responses are merged
in a large pool, and by peers that do not serve. The test bounds the false share of a large pool's view at a third.
`FalseSupernodeTest.ExpectedFailureLargePoolPassesNoFalseAddressOn` shows the rest.

**Attempt.** With the small pool's rule in every pool, no false address was passed on. But a supernode then refers clients only to the few that it has
lately heard from. In `pool-loss` at 12,000 clients, `orphan_recovery_p99` was 10.4 and 3.6 s on seeds 1 and 2, against 3.8 and 3.1 s, and the first run
failed. It was not kept.

## Large pools

A supernode now merges others' entries only from an introducer that the directory lists, and [asks the directory](../decisions/supernode-standing.md) about the addresses with its next role report.
Hearsay still enters the view at once, which is what the attempt above had lost. The expected failure passes as `LargePoolPassesNoFalseAddressOn`.

An account that really serves can still pass false addresses to each supernode once in 10 minutes, or three at a time more often. They stay for about one report
(`ListedAccountGetsItsFalseAddressesIntoAViewOnlyOnce`). Without the directory, the earlier limits apply.
That is not proven unavoidable: `ExpectedFailureListedAccountGetsNoFalseAddressIntoAView`.
