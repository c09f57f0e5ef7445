# A client stayed uncallable rather than use a supernode that it had once blamed

**Found by** a model, as a tester. The path between the only two supernodes was cut for 12 s, and later one was
killed. Some clients did not use the other for up to 30 minutes.

**Cause.** Three failed forwarding probes blamed their first hop, although all had the same second hop. The blamed
supernode was then excluded, even with no attachment left.

**Fix.** With one possible second hop, probes alternate between it and a loopback, whose return clears the count. A
blamed supernode is excluded for 3 s, and then [deprioritized](drained-supernode-deferral.md) for 30 minutes.

**Tests.** `DeferralTest.CutBetweenTheOnlyTwoSupernodesIsBlamedOnNeither` and
`ClientsReturnToABlamedSupernodeWhenNoOtherIsLeft`.

**Cost.** A client with two attachments keeps one that forwards to its own clients but to no other supernode; that
supernode's own isolation check remains. If every known supernode forwards nothing, the client alternates between them.

**Run.** Both tests failed without the fix. The tester's script holds.
