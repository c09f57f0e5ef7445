# A restored replica with another network's key file blocked the formation

**Found by.** A model, as a tester, in three runs. It was reproduced in the simulated tier.

**Symptom.** The other two replicas said `replica 0 has newer data`, and waited for an operator.

**Cause.** A replica reports a log that does not match its keys as a position in that generation, so that nothing replaces
it. The others took that position as proof that the restored history had run.

**Fix.** The position has no generation number, like that of a store that has followed no log.

**Test.** `RestoredDiskUnderAnotherNetworksKeysSupersedesNothing` failed before the fix.

**Cost.** None.
