# A second `init` destroyed the signing key

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** In a directory that held only `signing-key.toml`, `init` replaced it without a warning. It also replaced
the keys and store of a replica that lacked `replica.toml`.

**Cause.** To keep an interrupted `init` repeatable, only the files that it writes last were checked.

**Fix.** `init` refuses if any of its outputs exists. A marker file, which it removes before it writes any
`replica.toml` or the signing key, identifies the unusable leftovers of an interrupted run; only those are replaced.
After an interruption in the last writes, the refusal says what to do.

**Test.** `test_init_replaces_no_file_of_another_network` failed in all three cases before the fix.
`test_interrupted_init_is_repeated_or_says_what_to_do` kills `init` at each rename.

**Cost.** None.
