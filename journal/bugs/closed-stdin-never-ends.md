# A peer whose standard input was closed never ended

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** `peer --json <&-` waited for input.

**Cause.** An internal descriptor took the number 0. With a closed output, log lines could likewise have gone into a
data file.

**Fix.** Every command opens `/dev/null` for each closed standard stream.

**Test.** `test_closed_input_is_at_its_end` failed before the fix.

**Cost.** None.
