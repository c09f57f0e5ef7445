# Replacing the certificates stopped the directory

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After the manual's steps, the first restarted replica could not join, and `restart_replicas` waited for
it.

**Cause.** No step had both authorities trusted.

**Fix.** The procedure has three steps. gRPC and etcd both accept an `authority.crt` with two certificates, so no code
changed.

**Test.** `test_certificates_are_replaced_while_the_directory_serves` follows the new steps. The tester's test of the
old steps failed.

**Cost.** Three rolling restarts instead of one.
