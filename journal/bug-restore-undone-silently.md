# The restore of a majority was undone

**Found by.** A model, as a tester, in three variants. No acknowledged write was lost: the replicas served the data that
the operator meant to replace.

| Variant | Cause | Result |
|---|---|---|
| The third replica has its old store and no log, as after a killed `restore --replace` | Only a log showed a missed restore | Fixed: a store shows it too |
| The third replica was paused, and resumes | It reports a leader for one election timeout, and the others downloaded its store | Fixed: a restored disk downloads an earlier history only from a majority with a leader |
| One restored replica was no participant, and starts late | The two participants form without it | Open |

The third has no fix that keeps [one mistaken restore](bug-restore-on-one-replica-blocks-formation.md) harmless. In both
cases the participants see one log, one restored disk and a replica that does not answer. They keep the acknowledged
writes, and a repeated restore on every replica takes effect.

**Test.** `StoreWithoutALogDoesNotUndoTheRestoreOfAMajority` and `ResumedVoterDoesNotUndoTheRestoreOfAMajority` failed
before the fix, and the tester's script passes in those variants.
`ExpectedFailureRestoreOfAStoppedNonparticipantCounts` shows the third.

**Cost.** None.

## Outcome

The command that restores the last of a majority now puts its [signed history](signed-history.md#when-a-restore-takes-effect) in force, and each earlier one
says that it has only staged it. If the two participants form first, they are fenced once that replica starts, and the operator restores the rest.
`test_restore_of_a_majority_with_a_late_replica_is_not_undone` shows that. The expected failure stays for the time before that replica starts.
