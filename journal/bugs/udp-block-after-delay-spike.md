# After a delay spike, a block of UDP silenced or ended a call

Found by a model, as a tester: the audio stopped for 3.5 to 5.5 s. A sweep of that case in simulation also ended most direct calls.

**Causes.**

1. A router that had once answered a signal over UDP was never tried over TCP. Any earlier outage or spike is enough for
   that. The blocked end then reserved relays over TCP, but could not name them to the other end.
2. One report of a [backlog](K37.md) slowed every timer of the search for a minute.

**Fix.** While a block is suspected, signals use both protocols despite a cookie. A queue that needs no limit of the frame
rate slows the timers only for as long again as it has lasted.

| Longest silence | 6eebdbf | Now |
|---|---|---|
| Simulated, no spike | 1.2-2.1 s | The same |
| Spikes of 0.8 and 1.5 s, up to 30 s before the block, relayed | 2.9-3.9 s | 1.2-3.5 s |
| The same, direct | 24 of 32 calls ended; the others 5.9 s | None ended; 1.9-5.0 s |
| Real processes, direct, a queue of 1.5 s behind `tc tbf` | 5.9 s | 1.5 and 1.9 s |

**Tests.** `UdpOutageTest.CallMovesToTcpAfterItsRoutersHaveAnsweredOverUdp` (direct) and both cases of
`DelaySpikeDoesNotSlowTheMoveToTcp` failed without the fix.

**Cost.** A call without a path may open TCP connections to three routers.

## After skipped frames

Another model tester blocked the UDP of a relay-only callee 12 s after a backlog. Its calls were silent for 10.3 to 11.5 s, and for
8.0 to 11.2 s with the fix above.

**Cause.** The slow timers added up. The first requests for relays went over UDP and took 3 s to time out, and each signal waited 3 s.

**Fix.** A paced call suspects a block as soon as it is isolated, which is after 1.5 s. That gave 4.7 to 8.1 s in the tester's
script. While the suspicion lasts, an end that prefers UDP does not pace its signals: 3.9 to 6.1 s.

**What failed.** Ending the pacing after 3 s at the full frame rate ended 1 of 24 simulated calls between two ends of 35 kbit/s whose
relay died.

**Test.** All four cases of `PastBacklogTest` failed without the fix, with 8.1 to 11.9 s. The direct case of
`SlowRouteTest.SignalsAreNotPacedDuringTheMoveToTcp` failed without its second part.

**Cost.** When two slow ends lose their relay, handshakes add to their queues. The longest silence of 24 such calls went from 9.4 to
12.0 s at 15 kbit/s, from 8.4 to 10.0 s at 20, and from 5.1 to 6.2 s at 27.
