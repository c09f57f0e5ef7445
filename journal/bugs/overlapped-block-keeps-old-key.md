# A blocked user kept reading presence

Found by a model, as a tester. A block that other list commands overlapped was acknowledged, and the quorum was
lost. The blocked user saw every later change.

**Cause.** An overlapped result was discarded in favour of a later list read, and its new key with it.

**Fix.** The key and the version to publish come from the latest result, even without a list. See [the
cache](cached-contacts-wrong-after-clean-exit.md). After `outcome_unknown` the old key stays in use until the
list is read: nothing was acknowledged, and publishing no key would hide the user for a whole outage.

**Test.** `PresenceKeyTest.BlockTakesEffectAlthoughOtherChangesOverlapItAndTheQuorumIsLost`.

**Cost.** None.
