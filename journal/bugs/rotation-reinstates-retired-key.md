# `rotate-keys` reinstated a retired key

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With the newest `network.toml` and an old key file, `rotate-keys begin` signed the retired key as the
current one, and every replica accepted that.

**Cause.** Only the network file's serial was checked. The public keys were then overwritten from whatever key file
was there. SIGHUP did not compare serials either.

**Fix.** `load_matching_key_file` is the one way to load keys for signing or serving. The current seed must be that of
`directory_key`, and the other seeds must agree with `ticket_keys`. A previous seed that the configuration has retired
is left out. Requiring only that some seed matches would accept the key file of `begin`. SIGHUP refuses a lower
serial, and other contents under the same serial.

**Test.** `test_outdated_key_file_is_not_signed`, `test_finished_rotation_is_not_activated_again` and
`test_files_from_before_a_rotation_are_rejected` failed before the fix. `test_interrupted_rotation_step_is_repeated`
kills each step at each of its renames.

**Cost.** None.
