# One flipped bit on the leader's disk became two damaged logs

**Found by.** A model, as a tester.

**Symptom.** A follower was 8,000 entries behind, and got the leader's damaged database. After a stop of all replicas,
the directory waited for an operator.

**Cause.** Only a learner verified a received database. A voter's etcd replaced its own sound one.

**Fix.** From the arrival of a snapshot until its verification, the forwarder holds the member's output
(`SnapshotGate`), so no commit depends on the copy. A marker file makes damage in it count as no log, not as a faulty
disk.

**Test.** `test_voter_verifies_the_database_that_the_leader_sends` fails at ff51f76. The tester's script passes.

**Cost.** A voter pauses while it verifies a snapshot. The forwarder lists one small directory before it forwards the
member's output; that was not timed. The file `log/unverified-snapshot` is new.
