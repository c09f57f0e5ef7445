# A newer etcd served its Raft port without TLS

**Found by.** A model, as a tester.

**Symptom.** With etcd 3.5.16 in `PATH`, the Raft port answered plain HTTP to anyone, and three replicas hung without a cause.

**Cause.** The replica never checked the version, and forwarded any bytes between the port and etcd's socket.

**Fix.** The replica exits with the reported version unless `etcd` and `etcdctl` are 3.4.23 or a later 3.4. It checks `etcd` again before each member, because a package can be
upgraded under it. Independently, the forwarder closes a connection unless both directions start with a TLS record.

**Test.** `test_etcd_installation.py`, with mocks for the versions and for a member without TLS. It also tries every listening port without a certificate. A real 3.5 was not run again.

**Cost.** About 15 ms for each start of a member.

**Since then,** the forwarder is the TLS server itself, and [3.5 is supported](../results/debian-13.md).
