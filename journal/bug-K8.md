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
