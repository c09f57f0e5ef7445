# A full relay left some calls a fifth of the others' frames

**Found by** a model, as a tester, on real processes: 20 calls moved to one supernode with 256 kbit/s. Most got 10 to 14 frames a second, and 5 to 8 as few as 2, in 4 of 4 runs.

**Cause.** A trace of the relay showed that those calls were active, but sent single frames at the full rate, so each forwarded packet had one frame instead of six. They never heard of the rate limit.
The relay sends all its notices in one burst each second, in a fixed order, and they waited in a queue of the uplink scheduler. That the queue dropped the same last ones each time is inferred from the fix.

**Fix.** These notices are sent as relayed audio, which has no queue. A call's share already pays for them.

**Test.** `UnevenPoolTest.CallsOfOneFullRelayGetSimilarShares` failed without the fix. The tester's script then gave 11.7 to 17.9 and 11.7 to 16.5 frames a second, against 2.7 to 12.5 before.

**Open.** That relay had a small part of the pool's uplink, so its calls meet [the limit of equal shares](calls-drop-in-saturated-pool.md#equal-shares). In those two runs, 9 and 2 of the 20 calls were first silent for 11 to 18 s, against
2 in one run before. That wait was not traced.
