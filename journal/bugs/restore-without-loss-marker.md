# An interrupted restore made epochs repeat

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** `restore` was killed on replica 0 before its last file. That replica became the source, and no loss marker
was written.

**Cause.** Only the source's own generation file decided on the marker.

**Fix.** The plan decides: a marker is due if the highest history number among the offers exceeds that of the source's
data ([histories](../decisions/histories.md)).

**Test.** `RestoreThatLeftOnlyAStoreOnOneReplicaAddsTheLossMarker` failed before the fix.
`test_restore_that_is_killed_at_any_step_is_repeated` kills the command at six steps.

**Cost.** None.
