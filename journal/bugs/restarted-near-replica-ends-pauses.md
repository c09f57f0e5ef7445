# A restarted near replica kept two distant voters from electing a leader

Found by a model, as a tester. It had no vote yet, but counted as near, so the member with the short election timeout was not
slowed.
[The entry of the related fix](stale-election-timeout-stops-directory.md) has the correction and its cost.

**Test.** `NearReplicaWithoutAVoteEndsNoPause` failed before the fix.
