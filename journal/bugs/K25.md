# A running majority can wait for an operator

**Found by.** A model, while it designed the [removal of absent replicas](../decisions/absent-replicas.md).

**Symptom.** Two of three replicas run, and do not serve. Either one of them had been removed as absent, and the third
died before it had rejoined; or the third died, and one restarted before its removal.

**Cause.** A formation needs every participant.

**Result.** No safe fix. In the second case, let 2 be dead and 1 restarted. A write may have been on only 1 and 2, with
1 rolled back since, which is one faulty disk. Replicas 0 and 1 cannot tell that from a clean restart; `MAJORITY_OFFERS`
in `recovery.pml` is that trace. In the first case, the participants are 0 and 1, and 1 is dead. Replica 0 does have
every write if it has run throughout. But if 0 and 2 served, 1 would not know of it: after a rollback of 0, again one
faulty disk, 0 and 1 would form without those writes. `EARLY_PROMOTION` in `reconfiguration.pml` is that trace. So the
replicas wait, and `status` gives the `recover` command and its risk.

**Test.** `ExpectedFailureReturnedReplicaFormsWithTheLastParticipant` and
`ExpectedFailureMajorityFormsRightAfterTheLossOfAReplica`.

**Cost.** None.

## Outcome

It remains for three and five replicas. [Four and six](../decisions/even-counts.md) form without one participant, and the runbook sets up six.
