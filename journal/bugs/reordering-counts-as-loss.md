# Reordered audio counted as an overflow, and slowed a call's failover

**Found by** a model, as a tester, in simulation: an audio gap of 4.2 s when half of the relays failed, against 1.4 s in other calls.

**Cause.** A TCP stall at the sender ends in a burst. The relay forwards it over UDP, where jitter reorders it. `BacklogDetector` counted each gap in the
packet numbers as loss, and never withdrew that when the packet arrived. The receiver reported an overflow, so the call took the low rate and was paced for 60 s.
A paced call waits 1.5 to 2.3 s before it looks for another relay.

**Fix.** A packet that fills a gap withdraws one loss, as it already did in `PathQuality`.

**Cost.** None known.

**Tests.** `BacklogDetectorTest.ReorderedBurstsAreNoOverflow` failed without the fix. `scenarios/cases/reordered-burst-paces-call.toml` is the case.
