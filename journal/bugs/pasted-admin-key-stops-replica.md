# Pasting the output of `create-admin-key` stopped a replica's next start

**Found by** an outside tester, a model. The output has the header `[admin_keys]`, which TOML allows once. SIGHUP was rejected, and the next start exited with 2.

**Cause.** The same output serves a file without that table, in the upgrade from 0.2, and one with it.

**Fix.** `replica.toml` may repeat that header. The tables are merged, and one name with two different keys is an error. Printing only the key's line would break the upgrade step of 0.3, and a line that is appended to the file would fall into `[policy]`.

**Cost.** Such a file is not TOML, so version 0.3 and other tools refuse it.

**Test.** `test_whole_output_of_create_admin_key_may_be_pasted`, which failed before.
