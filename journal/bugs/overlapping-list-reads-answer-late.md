# Overlapping list reads were answered after their deadline

Found by a model, as a tester. 400 `list_contacts` on an offline device with 5,000 contacts took 8.7 s.

**Cause.** All expired at 4.5 s, and each then parsed, hashed and sorted the list.

**Fix.** Open commands share one sorted list, and may total 80,000 contacts. Further ones get `limit_exceeded` at
once. A limit on their number alone would refuse short lists for no reason.

**Test.** `ContactCacheTest.OverlappingReadsOfALongListAreLimited`.

**Cost.** At most 16 open reads of the longest list.
