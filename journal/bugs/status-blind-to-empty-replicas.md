# `status` did not say what empty replicas wait for

**Found by.** A model, as a tester.

**Symptom.** With two of three disks empty and the third replica down, `status` named neither the missing replica nor the loss.

**Cause.** A replica without a store did not answer on its client port.

**Fix.** [The redirector](removed-replicas-ignore-tunnelled-requests.md) runs whenever there is no store.

**Test.** `test_status_names_the_replica_that_empty_ones_wait_for` fails with the program of the commit before 433ecf8.

**Cost.** None.
