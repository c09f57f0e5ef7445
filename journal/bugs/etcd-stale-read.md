# Backups and promotions trusted etcd's linearizable read

**Found by.** A model, by reading. It was not reproduced.

**Cause.** etcd 3.4.23 can answer a linearizable read from a stale read index after a pause of its process (etcd issue 20418), and the scrub pauses it. A backup could then lack an acknowledged write.

**Fix.** Every such read first commits a transaction that writes nothing, and then reads the local member. Distant replicas did so already, so one of two paths is deleted.

**Test.** `LinearizableReadPassesThroughTheLogWithoutWriting` checks that each read adds a Raft entry. `WrongConsistentIndexIsReportedAmongEqualEntries` now polls with a local read, so that its WAL still holds only writes.

**Cost.** One synced Raft entry for each backup, catch-up and step of a membership change. No client's request makes such a read.
