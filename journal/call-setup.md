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
| Ring on the invite and the permit alone, two round trips sooner | A supernode could withhold an invite and ring the callee at any later time |
| Never give a direct call a second relay | A NAT rebind in a storm could find the only relay dead |
| A static key exchange instead of the two signatures | It saves an estimated fifth of each end's public-key work, and a stolen key would then impersonate everyone to its owner |

## Left to do

- An idle callee whose NAT rebinds is unreachable until its next keepalive.
