# Nested TOML keys overflowed the stack

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A `network.toml` with 120 nested arrays, each with a key of 990 dots, crashed `peer`.

**Cause.** The guard counted dots for each line, but an array continues across lines.

**Fix.** `check_key_depth` skips strings and comments, and sums the dots of the keys that lead to one value. A limit
for the whole file would refuse a long list of faults.

**Test.** `TomlReader.RefusesDeepKeysOnTheLinesOfOneValue` crashed before the fix.

**Cost.** None.
