# The epoch floor comes from the wall clock

**Found by.** A model that read the journal; a model, as a tester, then reproduced it.

**Symptom.** If the clock is lower than at an earlier `recover` or `restore`, epochs fall, and disks of that earlier
history outrank the new one.

**Cause.** Nothing else orders a history after one of which no disk is left.

**Result.** Partly fixed. [One loss raises the floor once](bug-repeated-recover-formation-lowers-epochs.md). Both
commands refuse a clock behind anything that they can see: the backup's time and floor, the data that `--replace` moves,
and the running replicas. `--epoch-floor` replaces the clock. The rest has no fix: two restores of one backup onto empty
disks have the same inputs, except the clock, yet the second needs the higher floor. A random floor would be higher only
half of the time.

**Test.** `test_restore_refuses_a_clock_behind_the_data` failed before the fix.
`test_epochs_rise_after_a_restore_whose_clock_was_ahead` is expected to fail.

**Cost.** After one restore with a clock that was ahead, later ones need `--epoch-floor`.

## Outcome

No clock is read any more. The number comes from the ledger of [signed histories](signed-history.md), 2^22 above the previous one.
`test_epochs_rise_with_each_restore_onto_a_new_machine_whatever_its_clock` replaces the expected failure. Epochs can still repeat if the ledger is lost with
every disk, which no design avoids, or for a user with over 2^22 sign-ins in one history, which 64-bit epochs would avoid.

## Gaps that a tester found

A model, as a tester, ran the procedures with one part missing. The tests are in `tests/e2e/test_history_procedures.py`, and each failed before its fix.

| Gap | Remedy |
|---|---|
| `sign-network` ignored a serving history above the ledger's last number, as after a `recover` with a copy of the key, or `--epoch-floor 1800000000` in release 0.2. No resize was signed, and the next restore onto new machines lowered the epochs | A verified history in the replica's files enters the ledger. Otherwise the command refuses and names the remedy. Signing the reported number would let a forged status reply fence the directory |
| `--replace-signing-key` without a serving majority discarded the history, so a rolled-back machine served informed clients | It signs the verified history in the replica's files again, or refuses. The ledger's own version may never have been used, so signing that could fence a sound directory |
| A replica that was absent during `remove-replicas --for-restore`, or restarted, acknowledged writes after the backup | It serves no client while a replica of its generation has that target. Storing the target would also survive a restart of every replica, but would not reach an absent one |

**Open.** One output of `sign-history`, used for two restores onto new machines, repeats epochs, and the first restore's machines are not fenced.
Both runs have the same inputs, so the remedy is to bind the signature to a nonce of the machines, which costs the operator another round trip.
`test_history_that_is_reused_on_a_new_machine_repeats_no_epoch` is expected to fail.

**Open.** A replica that is paused during `remove-replicas --keep 1 --for-restore` acknowledges its queued requests on resuming, and a backup
that was taken meanwhile lacks them. It presumably serves before its view shows the others' target. Waiting until it has ceased to participate
changed nothing in 13 of 13 runs. The remedy is an entry in the log after which the state machine refuses writes, which would also survive a restart of every
replica. `test_replica_that_is_paused_during_a_shrink_acknowledges_no_write` is expected to fail, but not strictly, because it is a race.
