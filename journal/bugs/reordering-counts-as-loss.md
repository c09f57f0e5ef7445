# Reordered audio counted as an overflow, and slowed a call's failover

**Found by** a model, as a tester, in simulation: an audio gap of 4.2 s when half of the relays failed, against 1.4 s in other calls.

**Cause.** A TCP stall at the sender ends in a burst. The relay forwards it over UDP, where jitter reorders it. `BacklogDetector` counted each gap in the
packet numbers as loss, and never withdrew that when the packet arrived. The receiver reported an overflow, so the call took the low rate and was paced for 60 s.
A paced call waits 1.5 to 2.3 s before it looks for another relay.

**Fix.** A packet that fills a gap withdraws one loss, as it already did in `PathQuality`.

**Cost.** None known.

**Tests.** `BacklogDetectorTest.ReorderedBurstsAreNoOverflow` failed without the fix. `scenarios/cases/reordered-burst-paces-call.toml` is the case.

## Stalls of TCP

With that fix, one of five fresh seeds still had a gap of 2.4 s, in a call between two TCP ends with ample uplinks. Two or three retransmissions in a row gave one window a growing delay and few frames,
which the detector took for a slow uplink. It now needs two such windows in a row, unless it has required a limit within the last minute
(`BacklogDetectorTest.TwoTcpStallsInARowRequireNoLimit`, whose first form passed without the fix, because it ended a window only at a packet).

**Cost.** A slow TCP uplink is first limited 0.5 s later: at half of the audio's rate within 2.5 s, not 2 s, which is the bound of its new test. At 12 kbit/s and a fixed rate, one of eight calls was then silent for 10.2 s, against a longest silence of 8.5 s.

The case then kept every promise on its own seed and on 7101 to 7111. The longest gaps were 1.2 to 1.8 s, but **2.01 s** on seed 7107, which misses the expectation and was not traced.

## Copies for dead relays (open)

A later build passed its own seed and 8101 to 8104, and had **2.23 s** on 8105. That call was not paced. Its TCP end took 0.9 s to find itself isolated. It then joined two live spares, but the other end's two dead relays
took both of the copies that a search allows for one owner, so no audio passed for 0.8 s more.

"Try sending a search's copies to the relays that delivered last" lowered that gap to 1.5 s, and seed 7107's to 1.7 s, but seed 8101 then had 2.001 s. At a saturated relay the copies also use up the standby's
allowance, which delayed full audio by 0.3 s and failed `SaturatedPoolTest.EndsMeetAtASpareAndGetItsGuarantee`. It was reverted. So about one seed in eight still misses the 2 s by a little; none broke a promise.
