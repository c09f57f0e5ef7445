# After an import into one replica, one disk held the writes

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Writes were acknowledged while two replicas still downloaded the import. The loss of the third disk lost
the import and the writes.

**Cause.** A log without a store that can follow it counted as a copy.

**Fix.** A plan without a log is not accepted until a majority has its store, which the others now download before the
formation. That also covers `recover` from one restored disk. An origin whose imported store is unreadable blocks a
start from an empty store.

**Test.** `ImportIsOnAMajorityBeforeAnyEntryIsAcknowledged` and `UnreadableImportIsNotReplacedByAnEmptyStore` failed
before the fix.

**Cost.** The first start waits for one download, unless `import` was given a majority.
