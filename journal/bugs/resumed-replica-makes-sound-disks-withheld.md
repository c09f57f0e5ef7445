# A resumed replica made sound disks count as empty

**Found by.** A model, as a tester. The fix of [histories](../decisions/histories.md) had caused it; no release has it.

**Symptom.** A paused replica resumed while the others, two generations later, waited for a formation. They withheld their
disks for good, and advised moving the data away. With one rolled-back disk besides, an acknowledged write was lost.

**Cause.** A resumed etcd member reports its leader for one more election timeout. `find_withholding_reason` took any
voter with a leader for the directory.

**Fix.** A withheld disk counts as faulty, so withholding now needs proof that it is. `has_confirmed_quorum` requires a
majority of that generation's count to report a leader, and that the own log does not continue that generation with the
same or a larger count. Without that proof, the replica keeps offering its data, and still replaces none of it.

**Test.** `ResumedVoterOfAnEarlierGenerationMakesNoDiskCountAsEmpty` and
`OnlyAQuorumThatTheOwnLogDoesNotContinueMakesADiskWithheld` failed before the fix. The tester's script passes in its
three variants.

**Cost.** A forked replica that reaches only a minority of the voters shows `waiting for a checkpoint`.
