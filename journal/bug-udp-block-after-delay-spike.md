# After a delay spike, a block of UDP silenced or ended a call

Found by a model, as a tester: the audio stopped for 3.5 to 5.5 s. A sweep of that case in simulation also ended most direct calls.

**Causes.**

1. A router that had once answered a signal over UDP was never tried over TCP. Any earlier outage or spike is enough for
   that. The blocked end then reserved relays over TCP, but could not name them to the other end.
2. One report of a [backlog](bug-K37.md) slowed every timer of the search for a minute.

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

**Cost.** A call without a path may open TCP connections to three routers. A block within seconds of a long spike, or within
a minute of skipped frames, still takes up to 6 s: a full uplink explains the silence as well, and handshakes would add to it.
