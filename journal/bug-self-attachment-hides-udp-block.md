# A supernode whose UDP became blocked was uncallable for 20 to 30 s

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Other peers were callable again after 10 to 12 s.

**Cause.** It attached to itself, and its own answers counted as proof that UDP works, so its new links tried TCP only after
32 timeouts.

**Fix.** A link whose responder presents the peer's own exchange key confirms no protocol.

**Test.** The three cases of `UdpBlockTest.SupernodeAttachesToAnotherOverTcpWithin15Seconds` failed before the fix.

**Cost.** The only supernode of a pool tries TCP as early as at a start when it opens a link to another.
