# The datagrams of an idle client

## Problem

In [the run of 300,000](../results/full-size.md), the machines sent 2.9 datagrams a second for each client, and those were nearly all of the CPU time. The target was 1.5. **It is missed: by the simulated gain, about 2.45 remain.**

## The count

A temporary counter in the simulator classified each datagram that left a host. The model suite does not encrypt, so it could read channels and message types.
The runs are `consumer-outage` with 6,000 clients and `--media-sample 0`, shortened to 330 s at the same restart rate: the storm starts at 60 s, and the directory is away from 180 to 270 s. The table is seed 1, before any change.

| Datagrams a second, for each client | Steady | Storm | Outage | Sent by clients, in the storm | At 300,000 |
|---|---|---|---|---|---|
| Pings and their answers | 0.99 | 1.00 | 0.99 | 0.50 | The same |
| Keepalives of three attachments | 0.58 | 0.57 | 0.58 | 0.29 | The same |
| Renewals at the cold standby | 0.13 | 0.13 | 0.12 | 0.12 | The same |
| Uplink probes | 0.13 | 0.14 | 0.13 | 0.02 | The same: 16 for each supernode |
| The index, between supernodes | 0.16 | 0.10 | 0.11 | 0 | About 0.25 |
| Presence, between a client and its server | 0.11 | 0.11 | 0.12 | 0.02 | The same |
| The directory and its tunnels | 0.07 | 0.09 | 1.01 | 0.04 | Less in the outage: polls slow with the pool's size |
| Handshakes | 0.04 | 0.03 | 0.08 | 0.02 | Slightly more |
| Forwarding probes | 0.10 | 0.01 | 0.01 | 0 | The same, after a start |
| Witnesses | 0 | 0 | 0.06 | 0 | The same |
| Gossip, call signals and the rest | 0.04 | 0.03 | 0.03 | 0.01 | The same |
| The harness's muted calls | 0.35 | 0.31 | 0.33 | 0.20 | The same |
| **All** | **2.70** | **2.51** | **3.57** | 1.21 | |
| The harness's calls with audio | 4.3 | 3.7 | 3.2 | | About 0.5, by calculation: it samples 1,000 calls |

Only the index grows with the pool. In a simulated pool of about 1,800 supernodes with few clients each, a supernode sent 22 datagrams of the index a second: 8 heartbeats, 7 Checks, and 4 for polls. Handshakes added 5.
Its clients' records come on top of that.

## Options

| Option | Gain | Verdict |
|---|---|---|
| The primary sends the ping's answer unasked | 0.43 | Chosen |
| Single uplink probes, and a pair each second | 0.04, by calculation | Rejected: "Try single uplink probes between the pairs". It fails three tests of the estimator, one with a queue of 266 ms against 100 |
| A standby's keepalive replaces one heartbeat | 0.12, by calculation | Not built. It would hide a dead primary for up to 3.3 s, and the answer must arrive within 70 ms of its slot |
| Heartbeats every 2 s | 0.12, by calculation | Not built. A total loss would be noticed 0.4 s later |
| Every second renewal at the cold standby has no answer | 0.03, by calculation | Not built. A dead one would be kept twice as long |

## Heartbeats

A keepalive to the primary draws its response and then four heartbeats, 1.6 s apart. The client waits 1.5 s and one timeout for any datagram, exactly as it waited for a ping's answer. A ping proved two more things:

- **It kept the NAT's mapping open.** So a client asks for heartbeats only after its mapping test has passed, and repeats the test when its address changes.
- **The supernode receives.** So one that has had no keepalive for ten mean intervals, and at least 300 ms, sends no heartbeats. With few clients that takes longer than the next keepalive.

A client that can receive but not send now notices that at its next keepalive, within 4 s. No other supernode could help it.

| Three seeds each | Before | After |
|---|---|---|
| Datagrams, steady | 2.70, 2.61, 2.58 | 2.24, 2.16, 2.26 |
| Datagrams, storm | 2.51, 2.55, 2.52 | 2.03, 2.11, 2.11 |
| Datagrams, whole run | 2.91, 2.87, 2.88 | 2.42, 2.38, 2.41 |

"After" has other changes of the same day. On seed 1, the heartbeats alone gave 2.28 and 2.06.

| Heartbeats alone | Before | After |
|---|---|---|
| `pool-loss`, 6,000 clients, six seeds: failed calls of about 3,350 | 10 | 10 |
| The same: orphans, p99 | 2.60 to 2.87 s | 2.58 to 2.95 s |
| `total-pool-loss`, 6,000 clients, three seeds: failed calls | 5, 7, 6 | 5, 7, 5 |
| The same: orphans, p99 | 3.37, 3.99, 3.61 s | 3.43, 3.61, 3.62 s |
| 30% of the supernodes die one by one, 4,000 clients, three seeds: orphans, p99 | 1.40, 1.53, 1.74 s | 1.56, 1.87, 1.73 s |
| A like run, because that row looked worse: from a primary's death to its replacement; median, p90 and p99 of about 1,250 | 4.46, 5.12, 6.04 s | 4.48, 5.10, 6.24 s |

These runs last 40 or 60 s, so their rates of failure are not those of the whole scenarios.

| With the day's other changes; 4,000 clients, three seeds | Before | After |
|---|---|---|
| `flash-storm`: failed calls of about 460 | 3, 0, 0 | 2, 0, 2 |
| The same: worst presence lag | 43, 48, 43 s | 49, 47, 50 s |
| `shared-patch`: failed calls of about 900 | 0, 0, 0 | 0, 0, 0 |
| The same: worst presence lag | 23, 31, 24 s | 28, 28, 23 s |

The rise of the worst lag in `flash-storm` was not traced. "Before" is b96afe5d throughout.

## What stands in the way

| Term | Datagrams a second | Fixed by |
|---|---|---|
| One datagram to the client in each 1.6 s | 0.63 | The bound on noticing a total loss |
| The client's keepalives on four links | 0.31 | NAT mappings of 20 s, and the presence bound's 14 s |
| The answers of three of them | 0.19 | Noticing a dead standby |
| The harness's calls | About 0.85 | The scenario |

These alone are 2.0. Without the calls, the product is at about 1.7 with 6,000 clients.
