# Call setup: invites as plain datagrams

## Problem

A call must ring within 3 s at round trips of up to 200 ms, when either end may have just started and
a third of the supernodes are rebooting. Supernodes are not trusted. Their CPU per call is to be half of
Kamailio's 185 µs, together with the directory's.

## Options

Only the third was built. The costs of the first two are estimates, from about 0.2 ms of public-key work
for each link that a supernode accepts.

| Route of the invite | Before the invite leaves | Public-key work on supernodes |
|---|---|---|
| Caller, its supernode, the callee's | the caller's attachment, and a link between the supernodes | up to 0.6 ms, and the initiator's share |
| Links from the caller to the callee's supernodes | one round trip | up to 0.6 ms |
| **Datagrams from the caller to the callee's supernodes** | nothing | none |

The ends must authenticate each other anyway, so a link would only tell the supernode who the caller is.
The price of doing without: limits are per address instead of per account, and anyone can ask a supernode
whether it holds a user.

A signed invite alone could be replayed, and no clock is trusted. So the callee waits for the caller's
first encrypted packet. That round trip runs beside the permit request.

## Measurements

`cedarline simulate`, with `contacts_mean = 5`, `call_duration_mean = 1s` and 40 or 60 calls per user-hour
to get enough samples. One run each.

| Scenario | Failed calls | Ring p50, p99 |
|---|---|---|
| `patch-morning`, 5,000 clients, window 150 s, leader wiped, seed 1 | 0 of 9,430 | 0.54 s, 0.92 s |
| The same, seed 2 | 0 of 9,376 | 0.54 s, 0.96 s |
| `sharp-storm`, 4,000 clients | 0 of 5,666 | 0.52 s, 0.93 s |
| `cascade`, 4,000 clients | 1 of 4,246 | 0.50 s, 0.94 s |
| `sharp-storm`, RTT 180-200 ms, 3% loss in bursts of 3, 10% silently dropping supernodes | 3 of 5,008 | 1.01 s, 1.50 s |

All four failures had an orphaned callee. The shortened `patch-morning` and `cascade` runs have the verdict
"invalid" (`cascade` for lack of a `recovery_time` sample), so they say nothing of other expectations.

`faults` at 1,500 clients failed 19 of 1,293 calls, most of them while every replica was down. Two had late
audio after a NAT rebind during ringing: a ringing call was treated as muted, and noticed a dead path only
after 2.3 s. With faster heartbeats from the ringing callee, the run failed 14 of 1,291, none with late
audio. At 150 ms, a unit test that rebinds both ends at the answer still missed the 1 s deadline; at
100 ms it passes.

## From 23 datagrams to 4

A call that was answered and ended at once sent supernodes 23 datagrams, besides its lookup. Their roofline
alone was above the target (peer-benchmark.md). The changes depend on each other and were not measured apart:

| Change | Removes |
|---|---|
| The routed invite says whether the relay has room, and the reply reserves it | The reservation and its result |
| An unused reservation is free and expires | The release |
| The caller's first packet confirms the relay, and the callee's answer waits up to 80 ms for the permit | A probe exchange and a state before the ring |
| Echoes join the next state | Separate acknowledgements |
| The first packet has the caller's address, and states wait for a pending punch | The answer, the path requests and the hang-up on the relay |
| The caller reserves once the punch has failed, audio is relayed, or the call has lasted 5 s | The second relay, for short direct calls only |

| `CallCostTest` | Datagrams to supernodes |
|---|---|
| The punch succeeds, local network | 4 |
| The punch succeeds, round trip of 100 ms | 17 |
| The punch fails, local network | at most 18 |

The second row is what most real calls cost: invites go to all three attachments, and retries come sooner
than a round trip, to keep a loss from delaying the ring.

In `sharp-storm` at 3,000 clients (110 s, 20 calls per user-hour, one run each), no call of 1,390 failed before
or after. The ring's p99 went from 0.91 s to 0.89 s, and the longest audio gap from 0.40 s to 0.43 s. The median
time to callable went from 0.70 s to 0.65 s, with held invites and faster hints in the same run.

| Not built | Reason |
|---|---|
| Ring on the invite and the permit alone, two round trips sooner | A supernode could withhold an invite and ring the callee at any later time (built later with a date: call-round-trips.md) |
| Never give a direct call a second relay | A NAT rebind in a storm could find the only relay dead |
| A static key exchange instead of the two signatures | It saves an estimated fifth of each end's public-key work, and a stolen key would then impersonate everyone to its owner |

## Relayed and wide-area calls

A trace of `CallCostTest` showed datagrams that told the other end nothing new. Counts are of datagrams to
supernodes, without the lookup. The first four rows were built together and are told apart by the trace.

| Change | Relay only, local network | Punched, round trip of 100 ms |
|---|---|---|
| Before | 19 | 17 |
| A state replaces a due heartbeat | -1 | |
| The caller's phase is not replicated: the callee never read it | -1 | |
| An ended call does not finish joining a relay (only a very short call gains) | -3 | |
| The first packet's second retry waits 200 ms instead of 100 | | -2 |
| The owner's last packet releases its relay | -1 | -1 |
| **After** | **13** | **14** |
| Rejected: invites that went to three supernodes are first repeated after 400 ms, not 200 | | -2 |

Simulated `sharp-storm` with 3,000 clients, 120 s, 40 calls of 8 s per user-hour, seeds 1-8. The last two rows
have 90 s, 120 calls of 2 s, and seeds 11-22. Times are means over the seeds.

| Loss | Version | Failed calls | Ring p50, p99 | Time to callable p99 | Audio gap p99 |
|---|---|---|---|---|---|
| 1% | Before | 0 of 23,644 | 0.369, 0.727 s | 0.997 s | 0.49 s |
| | After | 1 of 23,663 | 0.368, 0.731 s | 0.995 s | 0.40 s |
| | With the rejected change | 0 of 23,616 | 0.369, 0.725 s | 1.031 s | 0.40 s |
| 5% | Before | 0 of 23,649 | 0.429, 0.877 s | 1.193 s | 0.62 s |
| | After | 1 of 23,637 | 0.413, 0.862 s | 1.173 s | 0.49 s |
| | With the rejected change | 2 of 23,645 | 0.414, 0.899 s | 1.213 s | 0.46 s |
| 5% | Before | 3 of 72,182 | 0.420, 0.867 s | 1.196 s | 0.52 s |
| | After | 0 of 72,171 | 0.421, 0.877 s | 1.192 s | 0.49 s |

No call was dropped. The later repeat (commit 9bf47e5, removed by the next) cost about 35 ms of the time to callable at both
loss rates. Eight of the remaining 14 datagrams are such hedges and their answers, and two are a hang-up that
precedes the end of the punch.

These would lower the benchmark's count and hardly that of real calls, so they were not built:

| Idea | Why only the benchmark gains |
|---|---|
| Send the invite with the lookup | It saves a datagram only if the caller's supernode holds the callee, as in a pool of three |
| Announce the ring directly to a public caller | All of the benchmark's users are public, and 12% of the scenarios' |
| Delay a relay-only call's standby by 450 ms, or merge acknowledgements for a few milliseconds | Only a call that is answered and ended at once would save anything |

## Left to do

- An idle callee whose NAT rebinds is unreachable until its next keepalive.
