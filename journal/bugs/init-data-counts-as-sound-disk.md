# Copies of init's output counted as sound disks

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Two replicas were deployed again from the output of `init`, and the directory served the stale third disk
with repeated epochs.

**Cause.** Only a missing or damaged log counted as a faulty disk.

**Fix.** An origin counts as faulty once any offer shows that its history has had a leader, unless it took part in the
first formation ([histories](../decisions/histories.md)).

**Test.** `CopiesOfInitCountAsEmptyDisks` failed before the fix. `OriginThatMissedTheFirstFormationIsSound` covers the
exception.

**Cost.** One synced write in the first formation.
