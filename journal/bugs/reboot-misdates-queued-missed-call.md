# A missed call that was queued across a reboot was dated by the uptime

**Found by** an outside tester, a model. It was lost, shown despite a block, or shown to the name's next owner.

**Cause.** [The wall clock's offset was always 0](resumed-machine-ignores-wall-clock.md), so the queue stored seconds since the boot.

**Fix.** The offset is forwarded. A new field marks such a queue. One of version 0.3 is read by the boot clock as before, which is right unless the machine has rebooted; as wall clock times, its reports would be a year old.

**Test.** `MissedCallTest.QueuedReportIsDatedByTheWallClockAfterAReboot`.
