# `recover` and `add-replicas` took a distant replica for a stopped one

**Found by.** A model, as a tester.

**Symptom.** At a round trip of 0.6 s, `recover` advised `--without` for a running replica, whose disk may hold the only other copy
of a write. `add-replicas` refused.

**Cause.** Each query opens a connection, and had 2 s for four round trips. The replicas accept round trips of up to 1 s.

**Fix.** A query continues for up to 5 s while its connection is established or in its handshakes. The requests that follow have 5 s.

**Test.** `test_recover_counts_a_distant_replica_as_running` failed before the fix.

**Cost.** A query of a silent replica takes 3 s instead of 2 s; of one that refuses connections, 2 s as before.
`recover` still [outlasted its override](recover-override-expires-at-long-round-trips.md), because it called the replicas in turn.
