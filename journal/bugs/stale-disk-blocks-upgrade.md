# One stale disk blocked the first start after the upgrade

**Found by.** A model, as a tester. [Another fix](foreign-disk-of-ff51f76-replaces-directory.md) had caused it; no
release has it.

**Symptom.** After a `restore` by commit ff51f76, one earlier disk, even a removed replica's, kept the upgraded directory down.

**Cause.** A restore keeps only the backup's generation as an ancestor, so that disk seemed to be of another network.

**Fix.** A source with which a majority shares a generation is of this network.

**Test.** `OfAnEarlierHistoryDoesNotBlockAMajorityWithoutANetworkId` failed before the fix. The tester's script passes in
both variants.

**Cost.** None.
