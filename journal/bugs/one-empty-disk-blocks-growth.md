# One empty disk blocked the growth from one replica

Found by a model, as a tester. While the count was still 1, the empty disk of one added replica counted as the loss of a majority.
[The entry of the related fix](leaving-replica-crash-stops-directory.md) has the correction and its cost.

**Test.** `OneEmptyDiskOfAnAddedReplicaNeedsNoOperator` failed before the fix.
