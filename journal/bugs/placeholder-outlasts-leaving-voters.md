# `remove-replicas --keep 1` stopped the last three of five replicas

**Found by.** A model, by reading, and another, as a tester, on real processes. At ff51f76 a formation ended the outage.

**Symptom.** With replicas 3 and 4 absent, the removal ended in `no quorum: waiting for replica 3 and replica 4`.

**Cause.** The leader removed the running voters before the placeholder, which left replica 0 with a voter that never runs.
The formation then took the count of 1 beside five addresses for a possible addition, and waited for all replicas but one.

**Fix.** A spare placeholder is removed before any running voter. During a removal, the addresses beyond the last
participant count as unused as soon as the lower count is stored.

**Test.** `LastThreeReplicasShrinkToOne` and `LastThreeRestartInTheMiddleOfARemoval` each failed before its fix. The
tester's script passes.

**Cost.** None.
