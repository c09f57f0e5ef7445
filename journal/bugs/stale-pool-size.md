# A small pool was not refilled

**Found by** a model tester: four supernodes stopped 25 s apart, none of eight reachable peers replaced them, and
relayed calls were silent for 13 to 22 s.

**Cause.** A peer took the larger of its gossip view and the directory's last sample for the pool's size. The sample of
a peer without a history is up to 30 minutes old.

**Fix.** The sample counts only for 15 s, the time for which the directory itself lists a silent supernode.

**Test.** `ElectionTest.PeersWithoutHistoryRefillASmallPoolAsItsMembersLeave`, which failed without the fix.

**Cost.** None was seen.
