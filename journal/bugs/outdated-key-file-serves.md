# A replica that had missed a key rotation accepted the retired keys

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A replica that was down during a rotation served again with its old files. It granted sessions under the
retired keys, with tickets that no supernode accepted.

**Cause.** No replica compared its configuration with the others'.

**Fix.** Each replica's status has its serial and the ids of its key generations. A replica drops every generation that
the highest serial lacks. If that includes its current one, it redirects its clients, and `/health` says which files it
needs.

**Test.** `test_replica_that_missed_a_step_refuses_the_retired_keys` failed before the fix, for both missed steps.

**Cost.** One field in the replicas' status.
