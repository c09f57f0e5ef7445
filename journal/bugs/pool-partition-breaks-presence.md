# A partition of the pool shows online contacts as offline (open)

**Found by** a model, as a tester, also in ff51f76. With no path between three supernodes and the other three, 30 of 56
pairs showed `offline`, although every client reached every supernode. Calls still rang.

**Cause.** To each part the other has crashed, so its records lapse. [Witnesses](supernode-pair-cut-breaks-presence.md)
need a supernode that reaches both ends.

**Why it stays.** Take a watcher whose attachments are all in one part, and a contact whose attachments are all in the other. The watcher
and its part receive exactly what they would if the other part and the contact had crashed, and must then show `offline` within 60 s.
So no change among supernodes can fix it: the record must cross in a client, or in the directory, which holds no presence.

**Attempt.** Each client moved its record and subscription to its next attachment every 5 s, so that both parts kept its record. In
simulation, six supernodes were split for 3 minutes, with 12 mutual contacts of three random attachments each, and four seeds.

| | Traffic without a fault, kB a minute | Pairs of 132 that were ever `offline` | False changes |
|---|---|---|---|
| Present | 193 | 64 to 72 | 64 to 72 |
| Attempt | 413 | 11 to 22 | 232 to 432 |

It doubles the traffic at all times, and a contact with attachments in only one part flaps. It was not kept. Such a client would
have to search the pool for every part. The promise on presence is for storms, which have no partitions.

**Test.** `CutPathTest.ExpectedFailureNobodyGoesOfflineWhenThePoolSplitsInTwo`.

## Outcome: `unknown`, unless the other part is small

The proof assumed that a part learns nothing from outside, but the directory goes on counting the other part. If over a third of its count
is neither in a supernode's view nor has left that in the last 20 s, the supernode's clients show [`unknown`](../decisions/unknown-presence.md) in place of
`offline`. After 15 s with over half missing, they try their other attachments, which repairs the presence of those that have one in the larger part.

- The count needs no new request. Asking the directory about each lapsed server would cost most in a storm, when all of them are dead.
- The other part can show as `offline` first, within the 60 s. Showing `unknown` at each lapse would delay every true `offline` in a storm.
- A part that is also cut off from the directory looks exactly like a crash.

**Tests.** The test above became `CutPathTest.ContactsInTheOtherPartOfASplitPoolAreUnknownUntilItHeals`, since no design passes it.
`UnknownPresenceTest.ClientsLeaveTheSmallerPartOfASplitPool` and `CrashOfHalfThePoolIsNoSplitWhileTheDirectoryStillCountsIt`.

## Clients leave a small part

A client with all attachments in a part of at most a third was still shown `offline` by the rest. Its primary now names a supernode of the other part as the target of
a rebalancing, which clients of earlier versions follow too. The condition is a view of under half of the directory's last count at four sweeps in a row.

| Source of the target | Verdict |
|---|---|
| Each client fetches the directory's sample | Not built: a request from every client of the part, and none is answered if the part has lost the directory |
| Supernodes that have left the view | Kept while the directory confirms the split. After a crash they would fill the clients' caches with dead addresses |
| The other attachments that clients list in their keepalives | Kept. It needs no directory. The four sweeps outlast a client's attachment to a dead supernode |

So "a part that is also cut off from the directory looks exactly like a crash" was wrong: clients that reach both parts show the difference.

**Cost.** The move comes about 35 s after the split, by the timers, so the client can show as `offline` for some seconds first. If no part has half of the pool, clients change their primary at each keepalive.

**Tests.** `SplitPoolTest.ClientLeavesTheSmallPart` and `ClientLeavesASmallPartThatHasLostTheDirectoryToo`. Both fail without the targets.

**Open.** A client that can reach only a part of at most a third is shown `offline`: `UnknownPresenceTest.ExpectedFailureClientThatCannotLeaveASmallPartIsNotShownOffline`. The attempt above that
moved every record does not help it either. A lower threshold for `unknown` would let a few unreachable supernodes make every offline contact unknown. The same holds in a part without the directory for the clients of
a supernode none of whose clients is attached outside. If the part and its clients reach nobody else, the rest receives exactly what it would after their crash, and no design can differ.

## Three parts

A model, as a tester, split nine supernodes into three parts. Clients kept moving, the part that each had left reported it detached, and watchers showed that change as `offline` until their next Check made it
`unknown`. While its server reports a split, a client now shows such a change as `unknown` at once. A true sign-out looks the same then. The moves themselves remain, and cost traffic.
`UnknownPresenceTest.ContactThatMovesBetweenThreePartsIsNeverShownOffline` failed before.
