# After a change from 3 to 5, two of five replicas acknowledged writes

**Found by.** A model, as a tester.

**Symptom.** One original replica crashed during the addition. After two more had failed, the added two acknowledged
writes, which were lost with their disks, against the advice of `status`.

**Cause.** The count rose only while all five voted, and the gauge `replicas` showed the number of addresses instead.

**Fix.** The count rises once the added replicas, and one more than a majority, have the configuration. A formation from
the older configuration needs all addresses but one. `resizing.pml` checks both rules. The gauges are now `replicas` and
`target_replicas`, and `add-replicas` says that the addition is pending. Bounding removals by the target was rejected:
its placeholder would stop three replicas of which one is absent.

**Test.** `CountRisesWhileAnOriginalReplicaIsAbsent` and
`TwoRolledBackDisksDoNotFormWithTheReplicaThatMissedTheAddition` each failed with its rule reverted.
`test_two_of_five_acknowledge_no_write_after_an_addition_with_an_absent_replica` fails at ff51f76, already on the gauge.
The tester's script passes.

**Cost.** A formation during an addition needs four of five replicas, not three. While an added replica has not joined,
or two others are down, the old count holds, and `ReplicaNotServing` fires.
