# A partition of the pool shows online contacts as offline (open)

**Found by** a model, as a tester, also in ff51f76. With no path between three supernodes and the other three, 30 of 56
pairs showed `offline`, although every client reached every supernode. Calls still rang.

**Cause.** To each part the other has crashed, so its records lapse. [Witnesses](bug-supernode-pair-cut-breaks-presence.md)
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
