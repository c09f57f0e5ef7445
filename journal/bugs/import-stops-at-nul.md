# `import` dropped everything after a NUL byte

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A file of 1,000 NUL-separated records gave "Imported 1 accounts." A repeated key also hid an account.

**Cause.** The JSON parser takes NUL for the end of its input, and keeps the last of two equal keys.

**Fix.** `config::parse_json_object` refuses both, for `import` and for the JSON interface.

**Test.** `test_line_of_which_a_part_would_be_ignored_is_reported` failed before the fix.

**Cost.** None.
