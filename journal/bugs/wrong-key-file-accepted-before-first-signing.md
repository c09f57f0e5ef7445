# A wrong key file was loaded before the first signing

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With a damaged `seed` and serial 0, every replica reported that it served, and answered no client.

**Cause.** The comparison with `directory_key` was skipped at serial 0, for the files of release 0.1. The other seeds
were never compared.

**Fix.** See [rotation-reinstates-retired-key](rotation-reinstates-retired-key.md). Only a network file without
`signing_key` is exempt at a start, because release 0.1 left such files outdated. SIGHUP compares even that with the
keys in force.

**Test.** `test_damaged_seed_is_rejected` failed before the fix.

**Cost.** None.
