# `up --json` ended with a library error for a path that is not UTF-8

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** The error came after all nodes had started, and named no option.

**Cause.** JSON cannot hold such a path.

**Fix.** `up --json` refuses it first, and names it. `probe` replaces such bytes in its messages.

**Test.** `test_up_refuses_a_path_that_json_cannot_hold` failed before the fix.

**Cost.** None.
