# A failed add-replicas made the next restart an outage

**Found by.** A model, as a tester.

**Symptom.** The replica waited for two others whose files did not exist, and both resize commands failed for lack of a
quorum.

**Cause.** The command rewrote `peer_addresses` before it created the files, and a formation needed a majority of that
list.

**Fix.** It creates the files first, with `replica.toml` under another name until the replicas have the addresses. Added
addresses count in a formation only from the first admission of an added replica; `runtime_dir` records that, where no
rollback of `data_dir` changes it. Resizing without a quorum was rejected: it removes the guard against rolled-back
disks.

**Test.** `test_addition_is_repeated_after_each_of_its_steps` fails at ff51f76.
`ReplicaRestartsBeforeTheAddedOnesStart`, `ReplicasRestartWithoutAnAbsentOneUntilTheAddedOnesStart` and
`RemainingReplicasRestartAfterAnInterruptedRemoval` failed with the record ignored. The tester's script passes.

**Cost.** The file `used-address-count`. If it is lost during an addition, a formation waits for the added replicas.
