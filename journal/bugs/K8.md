# The epoch floor comes from the wall clock

**Found by.** A model that read the journal; a model, as a tester, then reproduced it.

**Symptom.** If the clock is lower than at an earlier `recover` or `restore`, epochs fall, and disks of that earlier
history outrank the new one.

**Cause.** Nothing else orders a history after one of which no disk is left.

**Result.** Partly fixed. [One loss raises the floor once](repeated-recover-formation-lowers-epochs.md). Both
commands refuse a clock behind anything that they can see: the backup's time and floor, the data that `--replace` moves,
and the running replicas. `--epoch-floor` replaces the clock. The rest has no fix: two restores of one backup onto empty
disks have the same inputs, except the clock, yet the second needs the higher floor. A random floor would be higher only
half of the time.

**Test.** `test_restore_refuses_a_clock_behind_the_data` failed before the fix.
`test_epochs_rise_after_a_restore_whose_clock_was_ahead` is expected to fail.

**Cost.** After one restore with a clock that was ahead, later ones need `--epoch-floor`.

## Outcome

No clock is read any more. The number comes from the ledger of [signed histories](../decisions/signed-history.md), 2^22 above the previous one.
`test_epochs_rise_with_each_restore_onto_a_new_machine_whatever_its_clock` replaces the expected failure. Epochs can still repeat if the ledger is lost with
every disk, which no design avoids, or for a user with over 2^22 sign-ins in one history, which 64-bit epochs would avoid.
With [certificates](../decisions/certificates.md) a restart no longer counts, only logins, sign-outs and replacements. Refusing the 2^22nd would close the gap, but lock the account.

## Gaps that a tester found

A model, as a tester, ran the procedures with one part missing. The tests are in `tests/e2e/test_history_procedures.py`, and each failed before its fix.

| Gap | Remedy |
|---|---|
| `sign-network` ignored a serving history above the ledger's last number, as after a `recover` with a copy of the key, or `--epoch-floor 1800000000` in release 0.2. No resize was signed, and the next restore onto new machines lowered the epochs | A verified history in the replica's files enters the ledger. Otherwise the command refuses and names the remedy. Signing the reported number would let a forged status reply fence the directory |
| `--replace-signing-key` without a serving majority discarded the history, so a rolled-back machine served informed clients | It signs the verified history in the replica's files again, or refuses. The ledger's own version may never have been used, so signing that could fence a sound directory |
| A replica that was absent during `remove-replicas --for-restore`, or restarted, acknowledged writes after the backup | It serves no client while a replica of its generation has that target. Storing the target would also survive a restart of every replica, but would not reach an absent one |

## The last three gaps

**A paused replica.** One that was paused during `remove-replicas --keep 1 --for-restore` acknowledged its queued requests on resuming, and a backup
that was taken meanwhile lacked them. Waiting until it had ceased to participate changed nothing in 13 of 13 runs: the stop was a flag in the memory of
the others. It is now a log command (`directory/core/suspension.hpp`), and the rule that read other replicas' targets is deleted.

| Choice | Rejected alternative | Why |
|---|---|---|
| Later entries neither apply nor answer | They apply, but do not answer | A front end reads its outcome from the state later, and could see a write from behind the suspension |
| Silence, and a redirect | A refusal with a new error code | Front ends derive each outcome from the state, so each kind of request would need a case |
| A higher epoch floor ends it | `restore` edits the store | A store changes only through its log, or its digest would differ |
| The command waits for its own random id | It waits for the flag | A lagging replica can show a suspension that was since cancelled |

`models/suspension.pml` was written with the code, not before it. Tests: `SuspensionTest`, `test_replica_that_is_paused_during_a_shrink_acknowledges_no_write`
and `test_restart_of_every_replica_does_not_cancel_a_shrink`. The random procedures write during these resizes again.

**A reused `--history`.** Two restores onto new machines had the same inputs, so they repeated epochs, and the first machines were not fenced. The output of
`sign-history` now names a nonce from each machine's `runtime_dir`, which is also where a used history is remembered. That costs the operator one more command
for each host. An expiry time would have needed a wall clock. A machine that is rolled back to between `request-history` and `restore` still accepts the
same output again: its inputs are then equal in any design.

**Forged status replies.** `sign-network` signed the resize count of any reply with its nonce, and a count that no log has fences every replica. Replies now end
with a tag under the root secret, which the operator's copy of the key file holds. The control port would have needed no new field, but the operator's host need
not reach it. `test_sign_network_ignores_an_altered_status_reply` alters replies in a proxy.

**A replaced signing key.** A client discarded the previous key's history with the new configuration, and fetched the new one later. In between, a rolled-back replica
could acknowledge its writes: `test_replacement_of_the_signing_key_keeps_the_history` failed in 2 of 5 runs under load. Keeping the previous key's history would keep one that a thief of
that key had signed. So the configuration now carries the history's description and signature, about 85 bytes (`ClientHasAHistoryThroughoutTheReplacementOfTheKey`).
`EpochRangeTest` shows the limit of 2^22 logins.

## The range of a history's epochs

A login that would leave fewer than two epochs below the next history's is now refused with `rate_limited`, and a revocation of an account that has no session and no room takes none.
So the last session can still be revoked, and no epoch repeats. The account then cannot sign in until the next `restore` or `recover`. Only its owner or the operator can use up its 4 million epochs.
`NextHistoryStartsAboveOneMoreLogin` was the expected failure, and `LastLoginIsRevokedWithinTheRangeAndNoneFollows` runs a client and the operator at the limit.

List versions have the same offset, and are not bounded: those of a user with 2^22 list changes in one history can repeat in the next. Refusing a change would also refuse a block.

## What the proof for a lost ledger covers

Clients may hold higher epochs, and a later signed history, than a `restore` without the ledger knows of. But all of them may be offline, and the first login must get its epoch without them. Two such restores of one backup then have the same inputs,
so no design without a clock can give the second the higher epochs. The same holds for a machine that is rolled back to between `request-history` and `restore`.

That proves only that the order is lost. A random history id in each epoch would keep the two from being equal, at the price of epochs that are no longer integers. It was not attempted.
`test_epochs_rise_although_the_ledger_is_lost_with_every_disk` is expected to fail.
