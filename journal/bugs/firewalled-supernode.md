# After a restart, peers behind firewalls became supernodes

**Found by** a model tester: of seven firewalled peers that restarted on their previous ports, two to six passed the
dial-back test, and two were promoted.

**Cause.** A firewall admits the datagrams of any address that the peer has sent to, and keeps those flows over the
peer's restart. The peer's list of them was in memory only. It also lacked what calls and other components sent.

**Fix.** Until a peer is proven reachable, `ContactLog` sees every datagram that it sends. The peer stores its public
address. If it restarts at that address without a stored verdict of reachable, every address counts as contacted for
5 minutes.

**Test.** `FirewallTest.FlowsOfThePreviousRunDoNotPassTheTest`, which failed without the fix.

A second model tester found that the restart which upgrades a peer still passed, because an older record has no address.
Such a record now counts as having the same one (`FlowsOfARunThatStoredNoAddressDoNotPassTheTest`, which failed before).

**Cost.** A public peer that restarts before its first verdict is tested 5 minutes later. `uptime_history` has version 3.

**Not covered.** A peer that loses its state directory and returns on the same port within its firewall's timeout
knows nothing of its previous run. It can pass, until its next test 5 to 15 minutes later
(`FirewallTest.ExpectedFailureFlowsOfARunWhoseStateIsLostDoNotPassTheTest`).

**Attempt.** Such a peer cannot tell its start from a first one, so every first start was made to wait 5 minutes for its test. The case then
passed, but at least 14 tests of the election failed: a new network had no tested peer for that time. It was not kept. A dial-back from a
new port would need no wait, but a peer has one UDP socket, and a firewall that filters by IP alone would admit it.

**Shortened.** If such a peer promotes itself, [auditors](../decisions/supernode-standing.md) that it has not contacted get no answer, and it is evicted unless it has 8 clients.
A replica's dial-back over TCP cannot refute reachability, because a router may forward only UDP. The expected failure stays.
