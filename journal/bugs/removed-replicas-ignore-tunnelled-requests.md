# Removed replicas did not redirect tunnelled requests

**Found by.** A model, as a tester.

**Symptom.** After a removal, half of the clients behind a firewall were not signed in within 45 s.

**Cause.** The redirector did not remove the tunnel prefix.

**Fix.** It unwraps the request and wraps the redirect. It also answers requests for the signed configuration, and runs
whenever a replica has no store, so `status` can say what empty replicas wait for.

**Test.** `test_removed_replica_redirects_a_tunnelled_request` and
`test_status_names_the_replica_that_empty_ones_wait_for` fail at ff51f76. The tester's script passes. The reply with the
configuration has no test.

**Cost.** None.
