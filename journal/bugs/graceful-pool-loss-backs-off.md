# After a graceful loss of the pool, clients kept the full back-off

**Found by** a model, as a tester. Three supernodes got SIGTERM, and a new one started 45 s later. Eight clients were callable 12 to 35 s after that,
against 0.4 to 2.3 s after SIGKILL. Commit ff51f76 took 14 to 41 s.

**Cause.** For a minute after a loss, the pool's size limits the back-off from the directory. A client took that size only from its fetches
after the loss. The directory counts a killed supernode for 15 s, but a draining one not at all, so the size was unknown.

**Fix.** If no fetch since the loss has counted a supernode, the client uses the largest size that any attachment has reported to its process. The last report
would be unsafe: it falls while a large pool drains, and all its clients would then ask every 3 s. The first delay is unchanged, and so is every
delay after a pool of 240 or more.

**Tests.** `ClientsOfASmallPoolThatHasDrainedFindANewSupernodeWithin5Seconds` failed before, for all four outages: 1 to 7 of 20 clients attached.
`ClientsOfALargePoolThatHasDrainedBackOffFromTheDirectory` guards the request rate.

| The tester's script, one run each | Before, s | After, s |
|---|---|---|
| SIGTERM | 12 to 35 | 0.2 to 2.6 |
| SIGTERM and a repeated `sign_in` | 10 to 37 | 0.8 to 2.9 |
| SIGTERM while the clients are signed out | Not run | 0.2 to 1.6 |

**Cost.** A drained small pool causes as many requests as a killed one. A process that has once seen a large pool keeps the longer back-off.
