# A partition of the pool shows online contacts as offline (open)

**Found by** a model, as a tester, also in ff51f76. With no path between three supernodes and the other three, 30 of 56
pairs showed `offline`, although every client reached every supernode. Calls still rang.

**Cause.** To each part the other has crashed, so its records lapse. [Witnesses](bug-supernode-pair-cut-breaks-presence.md)
need a supernode that reaches both ends.

**Why it stays.** This is reasoned; no fix was built. A part must let those records lapse, or a real crash would leave
users online. Only clients cross the cut, and only those with an attachment on each side: with three of six at random, a
tenth have none. Those would have to search the pool for each part, and publish and subscribe in all of them, under versions
that merge after the repair. That is a second protocol. The promise on presence is for storms, which have no partitions.

**Test.** `CutPathTest.ExpectedFailureNobodyGoesOfflineWhenThePoolSplitsInTwo`.
