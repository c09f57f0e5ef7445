# Leaving bad paths, and losing both relays

## Problem

A path was left only on silence, so calls stayed behind a 1 s queue. A call that lost both relays reserved
one supernode at a time, and needed a live attachment at one end to announce it. With 60% of the pool dead, 13% of such
calls have none.

## Scoring

Each packet has a 2-byte timestamp, so both ends get a one-way delay from every packet on every path. Probe round
trips would serve only a relay's owner. The delay is the minimum over 400-800 ms, which ignores jitter and TCP stalls.

`tests/e2e/call_networks.py`, on real processes and a loaded machine, one run each:

| The relay's uplink | Before (2 calls) | After (7 calls) |
|---|---|---|
| 73 kbit/s per call, with a 1 s queue (`tc tbf`) | Still there after 25 s; 426 frames lost per end | No frame lost; the queue is gone after 2.8 s |
| 20% loss | Still there after 25 s; 255 frames lost | 7 frames lost, which is 0.7 s of that loss; copies stop after 2.6 s |

In the first row the relay's own estimator evicts calls too. `PathQualityTest` shows the ends alone moving in 2 s.

What went wrong on the way:

- With 15% loss on the access link, each new relay looked good for its first frames, so searches never stopped and
  the end sent 2.2 times the packets. The back-off now counts searches, not bad results.
- Punch probes that a NAT drops counted as loss, and moved direct calls to relays. Only gaps before audio count.
- A relay without spare uplink forwards audio only on a requested path, and a path was requested only after audio.
  A search that hears only probes now tries such a path.
- Comfort noise, one frame in 400 ms, would look like a dead path. The sender marks it and announces each pause.
- An end on TCP with 100 kbit/s of free uplink sent two copies, which made every path bad, which made it send more.
  It now sends one when the receiver reports that all paths are degraded. In `real-morning` (4,000 clients, 120 s, cross
  traffic at 40% of hosts, seeds 1-4) that alone took impaired seconds from 1,462 to 1,202 of 127,000, and dropped
  calls from 1 to 0. Stopping only the TCP copies, and not those of searches, had left two drops in three seeds.
  Such an end still has gaps of 4-5 s when its relay dies.

## Both relays at once

`pool-loss` with 5,000 clients, 36 s, `--media-sample 1 --probe-sample 0.1`, seeds 1-4, and one program for all rows:

| Option | `audio_gap_p99` by seed | Impaired seconds of 46,000 | Failed calls of 493 |
|---|---|---|---|
| Reserve three at a time, and announce them through call routers | 2.12, 2.51, 3.59, 2.62 s | 458 | 6 |
| Reserve five linked spares at once, and announce them | 2.50, 2.40, 2.87, 2.67 s | 365 | 0 |
| Name the spares in advance, so that the other end probes them unprompted; no links | 0.93, 1.49, 1.29, 0.92 s | 344 | 1 |
| **The same with links held in advance** | 1.17, 1.11, 2.75, 0.96 s | 299 | 0 |

Meeting without a signal is the gain. The links gain little: with every uplink at 1,000 kbit/s, 4 calls of 1,263 had late audio
instead of 10, for three handshakes per end and minute. The other rows are subsets of the last, so they have no commit.
The old protocol had gaps of 10 and 13 s and five drops in two such runs, but also overloaded its supernodes.

In the 2.75 s gap, none of the ten spares answered. That happens to 0.6^10 = 0.6% of the calls that lose both
relays, and at this size the p99 is the longest gap.

Faster notice: a callee learned of relays that died during the ring only from the caller's slow heartbeats.
Unanswered probes on two paths now suffice. Late audio went from 6 to 2 of 3,735 calls, with other changes in between.
