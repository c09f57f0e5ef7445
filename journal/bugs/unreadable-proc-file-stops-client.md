# A client did not start in a sandbox that denied it `boot_id`

**Found by** a tester, a model, on the unchanged programs. It was a regression of the dating of queued missed calls.

**Cause.** Only a missing file was tolerated. That case was wrong too: it gave the same id at every boot, so a time from before a reboot was read on the new boot's clock.

**Fix.** Without a readable id, the process draws a random one, which matches no stored id.

**Cost.** In such a sandbox, a restart counts as a reboot, and the wall clock dates the queued calls.

**Test.** `BootClockIdTest` failed before.
