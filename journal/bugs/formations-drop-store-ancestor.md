# Formations without a leader made every store unusable

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After 16 formations in a row that elected no leader, no store could follow the log, permanently.

**Cause.** Each formation appended its parent to a list of 16 ancestors, but a store adopts only a generation that has a
leader.

**Fix.** A parent without a leader is not recorded, an ancestor that an offered store names is never dropped, and the
list holds 128. A directory that is already in that state now waits for `recover`, which starts from the newest store.

**Test.** `ManyFormationsWithoutALeaderLeaveEveryStoreUsable` failed before the fix. `KeepsTheNewestAncestors` asserted
the faulty rule, and was replaced.

**Cost.** Up to 2 kB more in a generation.
