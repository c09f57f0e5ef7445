# A replica never rejoined if etcd's database took over 60 s to arrive

**Found by.** A model, as a tester.

**Symptom.** It deleted the partial copy every 60 s, and started again. At 2 Mbit/s, a store did not arrive either.

**Cause.** Fixed timeouts, whatever the progress: 60 s for the database, and 3 s for each MiB of a store.

**Fix.** The watchdog's deadline restarts whenever the snapshot has grown. Chunks shrink with the link's rate, down to
16 KiB. The forwarder takes TCP acknowledgements as a sign of life.

**Not fixed.** etcd still sends its file at the largest size that it has had, which only takes time.

**Test.** `KeepsALearnerWhileItsSnapshotGrows` and `FinishesOnALinkThatIsTooSlowForTheLargestChunk` each failed with its
change reverted. The tester's script passes. The forwarder's change has no test of its own.

**Cost.** New fields in the replicas' messages.
