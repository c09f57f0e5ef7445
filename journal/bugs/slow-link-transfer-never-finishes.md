# At 1 Mbit/s, neither a store nor a seed arrived

**Found by.** A model, as a tester of [the fix for slow links](slow-link-learner-never-joins.md).

**Symptom.** A wiped replica never received a store of 2 MB, and two replicas that restarted never formed a generation.

**Cause.** Each download started with a chunk of 1 MiB. That call timed out, but its bytes stayed queued on the connection, so the
retry of 16 KiB timed out behind them. The next attempt started at 1 MiB again.

**Fix.** A download starts with the smallest chunk, and doubles it while the link keeps up.

**Test.** `FirstChunkDoesNotBlockASlowConnection` failed before the fix. The tester's script holds in both variants.

**Cost.** Up to six more round trips for each download.
