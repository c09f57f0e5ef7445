# A follower that was cut off from the leader kept another replica from rejoining

**Found by.** A model, as a tester.

**Symptom.** With one link of five replicas cut, a restarted replica with sound links did not serve again.

**Cause.** A learner's etcd takes its id from the first member that answers. The cut follower had not applied the
admission.

**Fix.** Until etcd has created its WAL, the forwarder lets it dial only the voter that admitted it.

**Test.** `test_connected_replica_rejoins_while_a_follower_is_cut` fails at ff51f76.

**Cost.** If that voter fails just then, the admission is repeated.
