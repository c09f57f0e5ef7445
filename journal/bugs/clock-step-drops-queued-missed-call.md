# A corrected wall clock misdates or drops a queued missed call

**Found by** a tester, a model. It came with the fix that lets a report outlast a reboot; 0.3 passes this case, and fails that one.

**How it shows.** A caller with a slow wall clock dials in an outage. Its clock is corrected, and the peer restarts without a reboot. The call is dated earlier by the step, and is not listed if the callee excluded the caller at that false time.

**Cause.** `MissedCallReporter` stores only wall-clock times, and does not rewrite them after a step.

**Fix.** A report also stores its time on the boot clock, and the record that clock's id. Within one boot, that time is used. An exit rewrites the queue, so the next boot has the corrected wall clock's times.

**Cost.** One write at an exit with queued reports. A power loss between the correction and the next write still misdates them.

**Test.** `MissedCallTest.QueuedReportKeepsItsDateAfterACorrectionOfTheWallClock`.
