# A corrected wall clock misdates or drops a queued missed call

**Found by** a tester, a model. It came with the fix that lets a report outlast a reboot; 0.3 passes this case, and fails that one.

**How it shows.** A caller with a slow wall clock dials in an outage. Its clock is corrected, and the peer restarts without a reboot. The call is dated earlier by the step, and is not listed if the callee excluded the caller at that false time.

**Cause.** `MissedCallReporter` stores only wall-clock times, and does not rewrite them after a step.

**Not fixed yet,** and it has no test. Within one boot, the boot clock would be exact.
