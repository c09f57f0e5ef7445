# A tunnelled sign-in retried only one replica

Found by a model, as a tester. With one replica down, 5 of 18 clients behind a firewall never signed in.

**Cause.** The retry's schedule has one tunnelled step, which always selected the same replica. Its four direct steps
could likewise miss the live ones of nine addresses.

**Fix.** Each retry moves the tunnelled steps, and the last direct step, to the next replica.

**Test.** `FailoverTest.RetriesThroughATunnelReachEveryReplica` and `RetriesReachTheOnlyLiveOneOfNineAddresses`.

**Cost.** None.
