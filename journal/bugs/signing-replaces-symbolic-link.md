# Signing replaced a symbolic link to the key

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With `signing-key.toml` linked to a safe volume, signing wrote the secret over the link, and left the
volume's copy outdated.

**Cause.** The atomic write renames over its path.

**Fix.** The signing key, the key file and the network file are written at their resolved paths.

**Test.** `test_signing_writes_through_symbolic_links` failed before the fix.

**Cost.** None.
