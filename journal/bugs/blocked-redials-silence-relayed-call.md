# A blocked user's cancelled dials evicted the relay of a call

**Found by** a model, as a tester, on real processes with one supernode. A blocked user dialled every 35 ms and cancelled. The callee's call in progress,
whose ends sent only while they spoke, delivered about 230 of 350 frames. Commit ff51f76 delivered all.

**Cause.** A callee answers each invite with a provisional reservation, before its permit. A cancelled dial leaves it for 12 s. At a user's limit of eight,
the relay replaced the reservation that had been silent longest, which in a pause was the call's.

**Fix.** A provisional reservation replaces only another provisional one. Any other replaces, in this order, a provisional one, one that no guest has joined, a standby, and an active one.

**Test.** `RelayTest.UnansweredInvitesReplaceNeitherACallNorItsStandby` failed without the fix.

**Cost.** A user with eight ordinary reservations at one relay needs a round trip more for the next call's.
