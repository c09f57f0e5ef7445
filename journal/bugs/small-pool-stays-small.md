# A small pool stayed small, and was replaced late

**Found by** a model, as a tester, once each: a pool of one or two supernodes beside eligible peers, and 10 to 12 s of silence
after all supernodes were paused. Both repeat in simulation.

## The pool's size

**Cause.** A dial-back needs a partner that the peer has not sent to, and a peer attaches to all of a small pool. The directory lists a
partner for 90 s after its report, but a peer without partners reported only every 17 minutes. Peers that started apart so missed
each other. The tests' directory had listed partners forever, and now does so for 90 s.

**Fix.** A peer that lacks partners in a small network retries, and so reports, at least every 48 s.

**Test.** `PeersThatStartFarApartTestEachOtherAndGrowASmallPool` failed before.

## The silence

**Cause.** Peers without history qualified only at the second report of a mass failure, 4 s after the first. Each then promoted itself
with probability 0.2, however few they were.

**Fix.** If the directory counts no candidate, they qualify at once. If it lists fewer than seven partners, these count as the candidates.

| Four supernodes fall silent beside six new peers, 8 seeds | First supernode, s | All clients attached, s |
|---|---|---|
| Before | 5.3 to 9.7 | 7.3 to 12.3 |
| After | 0.4 to 1.3 | 6.1 to 7.6 |

On real processes, with those four paused after 100 s, a relayed call was silent for 8.7 and 13.2 s before, and for 3.9 and 4.0 s after.
In a network younger than 90 s, the supernodes still count as partners: 6.9 to 12.7 s before, and 5.9 to 8.7 s after.

**Test.** `PeersWithoutHistoryReplaceASilentPoolWithin2Seconds` failed before.

**Cost.** In a network without candidates, a peer without history may serve because its own attachments have failed.

## Peers that cannot be tested (open)

The last eligible peer of a small network has no stranger left to test it. Peers that start together also use each other up, for 5 minutes.
Such a peer does not join a pool that it is attached to, and replaces a lost one only after 15 to 28 s. Peers that are known to crash
wait 8 to 15 s, on purpose.

| Attempt | Result |
|---|---|
| It serves untested while the pool has fewer than four | Pools filled, but firewalled peers served beside a working supernode, and `OnlyReachablePeerServesAgainAlthoughItAttachesToAFirewalledOne` failed |
| It replaces a listed pool after 3 s, not 20 s | Still 9 to 23 s, because the directory lists the dead for 15 s and the election of an empty pool is slow |

A test needs a stranger. Ordinary clients could dial back, which would be a new protocol.

**Test.** `ElectionTest.ExpectedFailureUntestablePeerReplacesTheOnlySupernodeWithin10Seconds`.

## Outcome: a replica dials back

A replica is always a stranger on a new TCP connection, whose source port the peer has never contacted. After an undelivered round, a peer's role report asks for
that dial-back, and its arrival is the verdict. A second UDP socket would have tested the right protocol, but a firewall that filters by IP admits it, and every transport would need one.

The expected failure passes as `PeerWithoutPartnersReplacesTheOnlySupernodeWithin10Seconds`. A peer whose router forwards only UDP behaves as before. One whose router forwards only TCP passes wrongly,
until audits or its next test find it.

**Cost.** At most two connections a second from each thread of a replica.
