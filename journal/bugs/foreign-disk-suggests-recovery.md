# Beside a replica with another network's disk and keys, the states suggested `recover`

**Found by.** A model, by reading. It was reproduced on real processes, with a foreign disk that was older and one that was newer.

**Symptom.** No replica served, and each state ended with "waiting for `cedarline recover` or `cedarline restore`". Some named no key
file. `recover` then formed nothing in 15 s, and lost no write. A `restore` would have lost those after the backup. The repair, to put back
the replica's own files, loses none.

**Cause.** Every refused plan had that ending.

**Fix.** If a reachable replica has another network's key file, the ending names it, and says to replace the wrong file first. No decision
changes. `status` still prints the `recover` command, for the case that the cause in `state` cannot be repaired.

**Test.** Both cases of `ForeignDiskWithItsKeysSuggestsNoRecovery` failed before the fix.

**Cost.** None.
