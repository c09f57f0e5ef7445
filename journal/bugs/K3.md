# Excluded replicas that nobody reaches form a second directory

**Found by.** A model that read the journal; a model, as a tester, then reproduced it.

**Symptom.** Replicas that `recover` excluded return with their `data_dir`, and serve.

**Cause.** They were all the participants, and were down when they were excluded.

**Result.** Partly fixed: [the recovered history prevails on contact](excluded-replicas-erase-recovered-writes.md),
and their stores are kept in `replaced-N`. The rest has no fix. While the recovered replica is down or cut off, they see
exactly what two participants see that restart after the third was removed, and those must serve. Only the operator
knows the difference, so `recover` says to delete their `data_dir`. Writes that they acknowledge meanwhile leave the
directory.

The argument holds only for a replica that is down or cut off, but one that was merely distant lost the race too: three
participants did not wait for the others at all, and two waited 1 s at any distance. A formation without some listed
replica now waits 1 s and four of the stored round trips after the start.
`ExcludedReplicasWaitForTheFirstAnswerOfADistantOne` failed before that. Waiting until the operator confirms would
close the case, but then no two of three replicas could restart unattended beside a dead third.

A client that refuses an earlier history [was tried](K1.md). It protected a device that had resumed since `recover`, but
not a running one, and locked devices out of the true directory after an abandoned `restore`.

**Test.** `ExpectedFailureIsolatedExcludedReplicasDoNotServe`.

**Cost.** See that entry.

## Outcome

`recover` now publishes a [signed history](../decisions/signed-history.md). `test_excluded_replicas_are_fenced_by_a_client_that_only_a_supernode_told`
replaces the expected failure, which had no client, and so demanded what that entry proves impossible.
