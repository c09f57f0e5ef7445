# The restore of a majority was undone

**Found by.** A model, as a tester, in three variants. No acknowledged write was lost: the replicas served the data that
the operator meant to replace.

| Variant | Cause | Result |
|---|---|---|
| The third replica has its old store and no log, as after a killed `restore --replace` | Only a log showed a missed restore | Fixed: a store shows it too |
| The third replica was paused, and resumes | It reports a leader for one election timeout, and the others downloaded its store | Fixed: a restored disk downloads an earlier history only from a majority with a leader |
| One restored replica was no participant, and starts late | The two participants form without it | Open |

The third has no fix that keeps [one mistaken restore](restore-on-one-replica-blocks-formation.md) harmless. In both
cases the participants see one log, one restored disk and a replica that does not answer. They keep the acknowledged
writes, and a repeated restore on every replica takes effect.

**Test.** `StoreWithoutALogDoesNotUndoTheRestoreOfAMajority` and `ResumedVoterDoesNotUndoTheRestoreOfAMajority` failed
before the fix, and the tester's script passes in those variants.
`ExpectedFailureRestoreOfAStoppedNonparticipantCounts` shows the third.

**Cost.** None.

## Outcome

The command that restores the last of a majority now puts its [signed history](../decisions/signed-history.md#when-a-restore-takes-effect) in force, and each earlier one
says that it has only staged it. If the two participants form first, they are fenced once that replica starts, and the operator restores the rest.
`test_restore_of_a_majority_with_a_late_replica_is_not_undone` shows that. The expected failure stays for the time before that replica starts.

Two ways to close that time were built.

| Design | Result |
|---|---|
| A formation waits if the restored and the silent replicas together are a majority ("Try waiting whenever the silent replicas could complete a restore") | The expected failure passed, and `OneRestoredDiskCountsAsEmpty` failed: one mistaken restore beside an absent replica stopped the directory. Reverted |
| The ledger records each staged `runtime_dir`, and the last command writes the history into each (chosen) | The end-to-end test now sees `fenced` before the late replica starts; it saw `serving` before. Nothing else changes |

The second cannot reach a replica on another host, to which the key and the ledger were carried. The command then says to start its own replica first. The runbook's `--history` has no such gap.
An unsigned restore keeps it too, which is what the expected failure shows.

`status` and `DirectoryBlocked` now say when every replica with a leader is fenced. They give no command, because `recover` refuses a quorum.

## The restores that no command can inform

"No fix" assumed that the two participants cannot tell the cases apart. The restored one can: at its own `restore` it is known whether a later one could write to it. Its origin now records
`may_miss_completion` if the history is unsigned, or if any peer address is not a loopback address. Only then does a formation wait for silent replicas that could complete a majority,
which is the reverted rule above. A replica on the same host that already runs now reads the history that the last command writes; before, it was skipped.

Requiring `--history` for several replicas would have deleted the staging altogether. It would also break every script that restores a local network with the key at hand.

**Test.** `RestoreOfAStoppedNonparticipantCounts` was the expected failure. `test_unsigned_restore_of_a_majority_waits_for_its_late_replica` and
`test_running_replica_learns_that_the_restore_has_reached_a_majority` fail with 0.3. The rule only adds a wait, so no model changed.

**Cost.** One such restore by mistake, beside an absent replica of three, stops the directory until that replica returns or the restored `data_dir` is emptied.
