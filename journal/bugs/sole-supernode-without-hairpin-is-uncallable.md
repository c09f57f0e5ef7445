# The user of a sole supernode behind a NAT without hairpinning is uncallable (open)

**Found by** a model, as a tester, in 2 of 2 runs. A peer behind a 1:1 NAT served two clients, whose calls worked. Calls to and from its own user failed
with `unreachable`, as for a second client on its host. With hairpinning, or a second supernode elsewhere, all worked. Commit ff51f76 does the same.

**Cause.** A peer attaches to its own supernode through the socket, at its public address. Only the presence index has a loopback.

**No fix was tried.** Links, invites and relayed audio would all need a loopback in both directions, and that would not help other clients behind the same NAT.
Those would need the supernode's private address, which no message carries. The manual states the requirement instead.

**Test.** `PoolLossTest.ExpectedFailureElectedPeerAttachesToItselfBehindANatWithoutHairpinning`.
