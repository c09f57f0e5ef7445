# The reported round trip of a call froze

**Found by** a model: `call_round_trip_ms` stayed at 301 a minute after the path fell to 20 ms.

**Cause.** Only the owner of a relay probed it, and nobody probed a working direct path. Even with a sample every 5 s, the smoothed value would take minutes.

**Fix.** Each end probes the path in use, and reports the latest sample. The call's timers, which were frozen too, get these samples.
Probes of their own exceeded the packet budget of a muted call (99 a minute, against 90), so a heartbeat serves as the probe.

**Test.** `RoundTripTest.BothEndsFollowThePathWhileStreamingAndWhileMuted`.
