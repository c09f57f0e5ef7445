# A device that was killed at the reply to `sign_in` knew no supernode

**Found by** an outside tester, a model, on real processes. It was uncallable for a whole outage of the directory.

**Cause.** `supernode-cache` was first written once the device had a primary attachment.

**Fix.** The grant's supernodes are synced [before the sign-in is reported](kill-after-sign-in-loses-lists.md). The first attachment still stores the order in which the next start tries them.

**Cost.** That process syncs its later writes of the file too, at most one a minute.

**Test.** `DurableReplyTest.NewDeviceThatIsKilledAtItsSignedInEventHasItsListsAndRings`.
