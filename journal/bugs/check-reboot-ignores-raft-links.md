# `check-reboot` passes although the remaining replicas have no Raft link

**Found by** an outside tester, a model. Ports 7402 and 7403 are blocked between the two followers, and 7401 is not. The check passes for the leader, and no write succeeds once that stops.

**Cause.** `find_spare_replicas` reads `reachable_replicas`, which comes only from `PeerMonitor`'s polls of the control port. `PeerForwarder` does not report its failed connections.

**Fix.** etcd reads a stream from every other member, which carries a heartbeat every 1.7 s. `PeerForwarder` reports each replica from which no such connection has had input for 4 s, and the remaining majority must have no such link.
The gauge `silent_raft_links` feeds `ReplicaLinkDown`. Counting failed connections instead would miss a firewall that drops packets.

**Cost.** One field of the status. Recovery does not read it.

**Tests.** `test_reboot_is_refused_if_the_other_replicas_have_no_raft_link`, `SpareReplicasTest.ExcludeTheOnlyReplicaWithRaftLinksToTheOthers`, and a case of `alert-rule-tests.yml`.
