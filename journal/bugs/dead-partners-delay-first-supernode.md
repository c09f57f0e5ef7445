# Dead partners keep the only eligible peer from serving (shortened, still open)

**Found by** a model, as a tester. A public peer started just after 14 supernodes had stopped, and served after 101, 107 and 197 s. After four, it took 21 to 23 s.

**Cause.** The directory lists a stopped peer as a partner for 90 s. With seven or more partners, undelivered rounds of the reachability test do not let
a peer serve untested. The rounds back off exponentially, and the peer saw the empty list only at its next one.

**Fix, of the back-off.** While no supernode is known, one round is advanced to 92 s after the first undelivered one. The back-off then continues.
`DeadPartnersTest.OnlyEligiblePeerServesSoonAfterTheirListingExpires` allows 120 s. Its ten runs took 113 to 193 s before, and take at most 112 s.
The tester's script took 111 s, and 109 s after ten default peers, where it took 147 s before.

**Cost.** One earlier role report from each untested peer of a network that has no supernode. A limit on the retry exponent was rejected, by reasoning:
a sample does not show the network's size, so every untested peer of a large network would keep that rate.

**Open: the 90 s.** To the tested peer, dead partners look like partners behind firewalls.

**Failed attempt.** Two undelivered rounds made a peer untestable for any number of partners. It then served within 60 s, but in
`FirewallTest.FewReachablePeersAreElectedWithoutAnyOperatorRunSupernode` over 20 of 144 firewalled peers served too, and some peers had no primary after 45 s.

**Test.** `DeadPartnersTest.ExpectedFailureOnlyEligiblePeerServesWithin1Minute`.

**Outcome.** [A replica's dial-back](small-pool-stays-small.md#outcome-a-replica-dials-back) needs no partner. The expected failure passes as `OnlyEligiblePeerServesWithin1Minute`.
A peer that accepts no TCP still waits, which the older test now covers.
