# A store that failed to open counted as removed

**Found by.** A model, as a tester of [the previous fix](removed-store-disputes-forever.md), which widened it.

**Symptom.** One store differed, one was lost, and the sound one could not be opened for 15 s after a restart (a read-only mount, or a held `LOCK`).
The differing store served and was copied, and the two outvoted the sound one. All replicas then answered `unknown_user` for an existing account.

**Cause.** After a failed first open, a replica's status was that of a replica without a store. The others then ended its replayed mismatch,
and `is_undisputed` let a copy report its digest.

**Fix.** The status has `has_open_failed`, and both decisions count such a store as present. The field is false for an absent or corrupt store,
and after a download. A replica of an older version neither sends nor reads it.

**Test.** `StoreCheckerTest.ReplayedMismatchOfAStoreThatFailedToOpenLasts` failed without the fix. `StoreOpenFailureTest` checks the status.

**Cost.** A dispute lasts until that store opens, is replaced or is removed.

## Open: a media error at the open can discard the last sound store

After a `StoreMediaError`, the replica downloads a checkpoint, even an unconfirmed one, and does not move its own store to `replaced-N`. If the error
was transient, the source differs and the third store is lost, the only sound store is gone, and the differing one serves. This needs faults on all three disks.
`StoreOpenFailureTest.ExpectedFailureStoreThatAnUnconfirmedOneReplacesIsArchived` shows the missing archive; the wrong answer is only reasoned.

No fix was tried. Archiving would keep the data but not prevent the wrong answer, and a disk without room for two stores would then wait for an operator.

## Open: a copy of a disputed store serves

A replica without a store may download before any leader is visible, but after its source has applied the differing reports. The copy then knows of no
mismatch, and serves after the timeout of the first comparison. With the fix above, the tester's case still answered `unknown_user` in this way, until the
sound store opened; the copy did not outvote it. The build before the previous fix answered wrongly too. This also needs faults on all three disks.
`StoreCheckerTest.ExpectedFailureCopyOfADisputedStoreDoesNotServe` shows it.

No fix was tried. A copy could inherit its source's mismatches, but they would have to end with the remedy for `ReplicasDisagree`.

## Outcome

Both open cases are fixed by [certificates](../decisions/certified-stores.md). A dispute is part of the commit record, so a copy inherits it (`CopyOfADisputedStoreDoesNotServe`), and a disputed store is no source.
After a media error, the store is archived unless its replacement is certified, and a disk without room waits (`StoreThatAnUnconfirmedOneReplacesIsArchived`).
