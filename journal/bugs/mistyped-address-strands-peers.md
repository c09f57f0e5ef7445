# A mistyped address list stranded every peer

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** `sign-network --replica` with the wrong port was adopted by all peers, which then could not fetch the
correction.

**Cause.** Signing checked only that names resolve.

**Fix.** If the list changes, one of its addresses must answer a status request, unless none of the previous list does
either, as when the directory is stopped. This also covers an edited `replicas` under `rotate-keys`. A typing mistake
while no replica is reachable is not detected.

**Test.** `test_list_without_a_running_replica_is_not_signed` failed before the fix. An existing test signed only
`localhost:7400` beside a running directory; it now lists a running replica too.

**Cost.** Up to 2 s for a signing that changes addresses.
