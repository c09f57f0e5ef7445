# Distant calls failed more often than their delay forces (partly open)

Known from [real-network-results.md](../results/real-network-results.md), which a model wrote: at round trips of 700 and 800 ms,
13 and 30 points of the failed calls were not forced by the path's delay.

**Cause.** These calls ring and connect, but miss the 1 s for audio or the 3 s for the ring. Most are `late_audio`.
At such round trips only the direct path is fast enough. Its punch began at the ring and takes about two round trips,
so an answer within about 1 s of the ring was first heard through a relay. At 800 ms a quarter are `late_ring`, at
about 3.25 s: four round trips, where a stranger's call needs three. Two of the three examples had an end on TCP.

**Fix.** A distant callee starts the punch at its permit, which for a contact precedes the ring.

`sharp-storm` at 5,000 clients, seed 1, simulated, about 443 calls:

| Round trip, ms | 300 | 450 | 600 | 700 | 800 |
|---|---|---|---|---|---|
| Failed and not forced, before | 0 | 0 | 15 | 62 | 119 |
| After | 0 | 0 | 9 | 19 | 109 |

A stranger's permit arrives after three round trips, 2.4 s at 800 ms, and the ring is then due. An earlier punch would
give the address to a [blocked caller](caller-learns-callee-address.md), and a later ring would miss its 3 s.

**A second attempt** let a callee whose block list is current punch at the invite, a round trip before its permit. With 2,000 clients
at 800 ms, seed 1, the failures that were not forced went from 87 of 426 calls to 92 of 417: `late_audio` fell from 45 to 31, and `late_ring`
rose from 19 to 36. The stranger's test still failed. It was not kept.

That test cannot pass while the punch waits for the permit. The callee's address leaves at 2.4 s, and takes two paths of 400 ms to
the caller. The caller's probe and its echo end at 4.0 s, and its first frame arrives at 4.4 s. Through a relay, it arrives at 4.2 s at best. The answer
was at 3.0 s. Only audio to an address that has not answered would be in time, and that could be [aimed at anyone](K31.md).

**Test.** `EarlyAnswerTest`; that of the stranger is expected to fail.

**Cost.** A distant caller that is not blocked learns the callee's address up to a second before the ring.

**A third attempt** sends a little audio before the echo, and keeps the hint current: [ring-latency.md](../decisions/ring-latency.md#distant-calls). The stranger's test now passes.
