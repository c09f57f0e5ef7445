# On a slow disk, a repeated login reported `superseded`

Found by a model, as a tester, with syncs of 2 s and no other device.

**Cause.** The event waited 3.1 s for the device's own grant, which counted only once it was durable.

**Fix.** A grant with the next epoch holds the event back while it waits for the disk.

**Test.** `SessionEndTest.RepeatedSignInOnASlowDiskReportsNoOtherDevice` failed without the fix. The tester's script holds.

**Cost.** None.
