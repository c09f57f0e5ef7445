# A replica with an outdated `peer_addresses` blocked the next formation

**Found by.** A model, as a tester.

**Symptom.** A replaced machine got a `replica.toml` from before `add-replicas`. It joined and served, but after a
restart of all replicas no generation formed.

**Cause.** A formation needs that replica to see the offers of participants whose addresses it lacks.

**Fix.** Each status carries `peer_addresses`, and the replica adds the missing ones to its file.

**Test.** `test_replica_whose_file_predates_an_addition_gets_the_added_addresses` fails with the program of
the commit before 433ecf8.

**Cost.** One new status field.
