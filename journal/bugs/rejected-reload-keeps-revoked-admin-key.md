# A rejected reload kept a revoked admin key

**Found by.** A model, as an outside tester.

**Symptom.** A key's line was removed on every replica, and each got SIGHUP. One replica had an older `network.toml`, rejected the reload, and went on accepting the key.

**Cause.** A reload applied all files or none.

**Fix.** `replica.toml` and the key files are applied independently, so an invalid `replica.toml` does not delay the retirement of a directory key either. If `replica.toml` itself
does not load, an admin key stays in force only while the text of its `[admin_keys]` still has it outside a comment. The copy from which a damaged file is repaired follows a revocation.
The event `admin_keys_loaded` names the keys in force.

Dropping every key for any invalid file was simpler, but one typing error on all replicas would then refuse the operator's sign-outs and suspensions.

**Test.** `test_admin_key_revocation.py`: a damaged key file, a missing network file, an unknown key and a syntax error. Each fails with 0.3.

**Cost.** A replica that cannot read `replica.toml` at a SIGHUP accepts no admin key until it can.

## A rolled-back machine

Another tester read that a machine which is rolled back to before the revocation accepts the key again, and that a revocation on five of six replicas changes nothing. Replicas now report their keys, and
each accepts one only while more replicas list it than lack it, by their last reports. A veto by any one replica would have let a rolled-back machine block a new key.
`test_rolled_back_machine_neither_reinstates_a_key_nor_blocks_a_new_one` fails with 0.3. A key that only a minority lists no longer works.
