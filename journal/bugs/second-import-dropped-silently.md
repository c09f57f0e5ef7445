# A second import was dropped silently

**Found by.** A model, as a tester.

**Symptom.** Different files were imported into two replicas. The directory served one, and replaced the other store.
Different backups were restored with the same result.

**Cause.** The stores tied, and the lowest index won.

**Fix.** An import's id is now a hash of its contents, and a different import is data that the rule of
[histories](../decisions/histories.md) keeps, so the replicas wait and name the conflict. They also wait for different backups.
Imports of an earlier version have random ids, and are treated as before.

**Test.** `DifferentImportsWaitForTheOperator`, `DifferentBackupsWaitForTheOperator` and
`test_separate_imports_serve_only_if_they_are_equal` failed before the fix.

**Cost.** Those cases need an operator.
