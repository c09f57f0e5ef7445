# A corrected wall clock misdates or drops a queued missed call

**Found by** a tester, a model. It came with the fix that lets a report outlast a reboot; 0.3 passes this case, and fails that one.

**How it shows.** A caller with a slow wall clock dials in an outage. Its clock is corrected, and the peer restarts without a reboot. The call is dated earlier by the step, and is not listed if the callee excluded the caller at that false time.

**Cause.** `MissedCallReporter` stores only wall-clock times, and does not rewrite them after a step.

**Fix.** A report also stores its time on the boot clock, and the record that clock's id. Within one boot, that time is used. While reports are queued, the peer checks its wall clock every 5 s, and rewrites them after a step. So does an exit. The next boot then has the corrected times.

**Cost.** One write for each step, and at an exit with queued reports.

**The limit.** A step that a power loss follows before any write, or one while the machine is off, leaves the disk and the clocks of a run without it whose downtime differs by that step. No design can tell the two apart.

**Tests.** `MissedCallTest.QueuedReportKeepsItsDateAfterACorrectionOfTheWallClock`, and `QueuedReportKeepsItsDateAfterACorrectionAndAPowerLoss`, which failed without the check.
