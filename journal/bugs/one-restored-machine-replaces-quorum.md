# One restored machine with an outdated `replica.toml` replaced the quorum

**Found by.** A model, as a tester. Commit ff51f76 has it too.

**Symptom.** After growth from one replica to three, the first was set up again from `init`'s files and a backup. It
formed alone, the serving two stopped, and the writes since the backup were lost.

**Cause.** `find_unlisted_member` ignored callers of a lower history than the own origin's, which `restore` had raised.

**Fix.** An origin forms nothing while a caller that its `peer_addresses` lacks has a count in which the listed replicas
are a minority, unless some caller shows that it was removed. The first version required a leader or a majority of
callers. The tester lost the write again with one of the two stopped, and the long run of `RandomProceduresTest` showed
that it took replicas that were removed in two steps for a majority.

**Test.** `RestoredMachineWithOneAddressDoesNotReplaceTheMajority` and `ReplicasThatWereRemovedInTwoStepsBlockNoRestore`
each failed before its fix. The tester's script passes.

**Cost.** A replica that missed its removal, and still runs, blocks the restore of a single replica. The state says to
stop it.

## If nobody calls at the start

The machine cannot tell this from the restore of a directory that has shrunk to one replica, so it served, and on contact
its higher history number replaced the others' data. `recover` on a rolled-back machine did the same. Three addresses
cannot do it, because three replicas are a majority of any count.

**Fix.** A backup records its source's configuration. With one address, `restore` refuses if that, or a later one in
`data_dir`, has more replicas, unless the operator passes `--single-replica`. Without that option, a history that one
address starts carries an `UnconfirmedStart` in its logs and stores: the history and revision at which it began. A
replica of a larger directory with entries beyond that point *contests* it (`find_contestant`). A contested history stops,
supersedes nothing and is no source. A quorum keeps serving; replicas that need the machine for a formation wait until the
operator empties one side. The contest ends if a replica shows the contestant's removal, or the history has admitted a
second replica, for which a third had to give up its store.

| Rejected | Why |
|---|---|
| Contest any later history whose count is 1 | Replicas that `recover` excluded would stop a directory that has shrunk since |
| Contest only with a leader | The two sound replicas would be replaced one at a time |
| The contestant withholds its disk | It would offer an empty one, which hides the evidence |
| No start revision | Any replica that missed its removal would stop a restored directory |

**Test.** `IsolatedRestoredMachineDoesNotReplaceTheMajority` and six of the eight cases of `UnconfirmedHistoryTest` failed
before the fix. `test_machine_restored_alone_replaces_no_larger_directory` runs the real commands. In `histories.pml`,
`UNCONTESTED_HISTORY` and `JOIN_WITHOUT_THIRD` lose a write.

**Cost.** A replica that missed its removal, and starts again, stops a single replica that was restored from a backup
older than that replica's data, until the operator stops it. Backups of earlier versions record no count.

**Limit.** Until the contact the machine serves the backup, as in [K1](K1.md). What it acknowledges stays on its disk.

## Outcome

The ledger of [signed histories](../decisions/signed-history.md) records the replica count, so `restore` refuses one address whatever the backup and the
machine show. Without the signing key it needs `--epoch-floor`, and a client with the signed history fences the result.
`test_machine_restored_alone_is_refused_or_fenced` shows both.
