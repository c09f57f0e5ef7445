# A restart reinstated retired keys

**Found by.** A model, by reading. I reproduced it on real processes.

**Symptom.** A rotation reached one of three replicas, and a second said `retired keys`. The first then stopped. After a restart,
the other two served with the retired keys.

**Cause.** The configuration is not in the log. Each replica kept [the others' reports](replica-without-new-keys-serves.md) in
memory, and only those that it had received itself.

**Fix.** Within 1 s, a replica stores each report with a higher serial in `runtime_dir/newer-keys`, which no rollback of `data_dir`
changes. It also shows them in its status, and another replica obeys them while their sender is absent. A relayed report is neither
stored nor passed on, so the sender's next report still withdraws it everywhere.

Putting the serial into the log was rejected: mistaken files on one replica could then never be withdrawn.

**Limit.** If no running replica has ever received the report, the rotation has had no effect on the directory, and the old keys stay
in force. Their messages and files equal those of a network that never rotated.

**Test.** `test_keys_stay_retired_while_the_replica_with_new_ones_is_down` failed before the fix.
`RelayedReportCountsOnlyWhileItsSenderIsAbsentAndIsNotPassedOn` is new.

**Cost.** If the only machine with the activated keys is lost, a restart no longer ends `retired keys`. The operator replaces that
machine, or deletes the file on each replica and restarts it. A replica that was down when files were withdrawn makes the others
redirect too, until it reaches the sender. The replicas' status has one new field.

## Outcome

The signing commands no longer imply that a rotation has had an effect. `confirm-network`, which the documented procedure runs after each step, succeeds only
once a majority has loaded the configuration, so every later quorum has a replica that reports it.
`test_rotation_is_confirmed_only_once_no_quorum_can_use_the_retired_keys` shows it.
