# After one EMFILE, a replica accepted no other replica's connection

**Found by.** Two models, as testers. The second report is idle-peer-connections-block-rejoin.

**Symptom.** After idle connections to the client or etcd ports had used up the descriptors once, no restarted replica
could rejoin.

**Cause.** gRPC 1.51 stops watching its listener after such an error of `accept4`. Neither it nor the forwarder limited
its connections.

**Fix.** `BoundedListener` accepts on the peer, etcd and health ports. It retries after every error, and at its limit
closes the connections to which the least was sent. The alert `ReplicaLinkDown` names a replica that cannot reach a
running one.

**Test.** `test_peer_port_accepts_again_after_a_lack_of_descriptors` and all cases of
`test_idle_connections_stop_neither_the_store_nor_a_join` fail at ff51f76. The scripts of both testers pass.

**Cost.** 64 connections for each port between replicas, and two more threads.
