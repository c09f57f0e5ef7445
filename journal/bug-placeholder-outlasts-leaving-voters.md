# `remove-replicas --keep 1` stopped the last three of five replicas

**Found by.** A model, by reading. It was reproduced in the simulated tier.

**Symptom.** With replicas 3 and 4 absent, the removal ended in `no quorum: waiting for replica 3 and replica 4`.

**Cause.** The leader removed the running voters before the placeholder, which left replica 0 with a voter that never runs.

**Fix.** A spare placeholder is removed before any running voter.

**Test.** `LastThreeReplicasShrinkToOne` failed before the fix.

**Cost.** None.
