# The user of a sole supernode behind a NAT without hairpinning was uncallable

**Found by** a model, as a tester, in 2 of 2 runs. A peer behind a 1:1 NAT served two clients, whose calls worked. Calls to and from its own user failed
with `unreachable`, as for a second client on its host. With hairpinning, or a second supernode elsewhere, all worked. Commit ff51f76 does the same.

**Cause.** A peer attaches to its own supernode through the socket, at its public address. Only the presence index had a loopback.

**Fix.** `HairpinTransport` lies below all of a peer's components, so links, signals and relayed audio need no change. If nothing that a supernode sends to its own address returns for 1 s,
while other datagrams arrive, it delivers those datagrams itself.

It does so only while the supernode has clients. Otherwise an operator-run peer behind a closed firewall could attach to itself, where no caller finds it.
Looping always was rejected: it would change every self-attachment, and the round trips by which a peer sets its timers.

A tester asked whether it keeps looping to an address that the NAT has given up. By reading, the next role report's reply ends the service and so the loop; without the directory it lasts. That was not run.

**Cost.** About 80 bytes for each peer that may serve. The fix was not run behind a real NAT.

**Test.** `HairpinTest.UserOfTheOnlySupernodeCallsAndIsCalled`, with whole peers, replaces the expected failure.

**Open.** Another client behind the same NAT still needs hairpinning or a second supernode, because no message carries the supernode's private address
(`HairpinTest.ExpectedFailureOtherClientBehindTheSameNatAttaches`).
