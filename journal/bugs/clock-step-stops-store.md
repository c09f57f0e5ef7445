# A backward clock step stalled flushes and scrubs

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After a step of an hour, a flush stopped and the replica stopped applying the log; a scrub stopped, and
SIGTERM had no effect.

**Cause.** RocksDB's rate limiter sleeps until an absolute time of the wall clock.

**Fix.** `PacingRateLimiter` sleeps for durations, and stops at once on request. RocksDB's paced deletion still waits
on the wall clock. That blocks no caller: once its backlog equals the store's size, files are deleted at once.

**Test.** `ClockStepTest.FlushEnds` and `ClockStepTest.ScrubEndsAtItsRate` both hung before the fix.

**Cost.** None.
