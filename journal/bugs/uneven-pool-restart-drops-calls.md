# The restart of a pool's largest supernode dropped calls

Found by a model, as a tester. The relays' reserve was a third of each uplink, and the supernode that left had half of the pool's.
[The entry of the first report](relay-admission-reserve.md) has the fix, its cost and what it does not cover.

**Test.** `RecoveryReserveTest.CoversTheLargestSupernode` failed before the fix.
