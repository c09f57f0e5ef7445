# Measuring the uplink

## Problem

A supernode paced itself to a configured rate, and the harness configured the true one. On the shipped
default of 5,000 kbit/s and true links of 1,000, `sharp-storm` (4,000 clients, 4 calls per user-hour)
failed 153 of 723 calls with 30 overload exits, and `cases/relay-capacity` 355 of 579. The first
version with the estimator failed 0 of 704 and 12 of 566; it also had the first relay budget of
uplink-sharing.md.

## Options

| Option | Verdict |
|---|---|
| Passive: round trips of the links' requests | Not built. A supernode mostly answers, so it has few samples, and they include its own scheduler and the other end's uplink. |
| LEDBAT alone: raise the rate until delay rises | Not built. A supernode usually sends a tenth of its link, so the estimate would be unproven exactly when a storm needs it, and a candidate sends nothing. |
| Packet pairs | Not built. Their gap is 0.2 ms at 50 Mbit/s, against 20 ms of jitter, and a token bucket passes both at line rate. |
| Round trips of probes | Not built. A download, or a longer route, would look like a full uplink. |
| Trains for increases, one-way delay of small probes for decreases | Chosen. |

A train at 1.5 times a saturated link adds half of its duration to the queue, so 160 ms keeps that at
80 ms. The ramp to 5,000 kbit/s takes ten trains and about 700 kB, once for each address. Monitoring
costs a supernode about 6 kbit/s. Silence is deliberately no evidence: when 60% of the pool dies, 13% of
the survivors lose any four given reflectors, and would back off at the worst moment.

## Each mechanism's gain

`cases/owner-traffic`, seed 1: the owners of a third of the supernodes take 95% for two minutes.

| | Failed calls of 635 | Impaired audio | Overload exits | Longest presence lag |
|---|---|---|---|---|
| The old protocol | 3 | 0.60% | 8 | 84 s |
| Trains, without the queue monitor | 1 | 0.15% | 12 | 70 s |
| Both, without draining a starved supernode | 0 | 0.05% | 1 | 15 s |
| All | 0 | 0.04% | 0 | 15 s |

On seed 2 seven clients left one supernode in the 2.0 s before it began to drain, which counted as an
exit. It now checks every 100 ms while its uplink is short.

## What went wrong

- **TCP in a 20 ms buffer was invisible** at 256, 1,000 and 5,000 kbit/s behind `tc tbf`. Jitter was the
  difference of consecutive samples, so TCP's sawtooth raised the threshold above itself, and each emptied
  buffer ended the run of late probes. Probes now leave in pairs, which meet the same queue, and 70% of late
  probes over 1.2 s count. Those links then yielded in 0.9-4.4 s, except at 1,000 kbit/s, where the buffer
  holds under three packets: of four later runs one yielded fully, two in part, and one not within 10 s.
- **A longer route looked like a queue.** With 100 ms more each way on 80% of hosts, comparing the least
  forward and reverse delay over all reflectors gave 60 false decreases. Absorbing the symmetric part per
  path left a forward residue, and 21. Restarting a path's minimum after three symmetric samples gave 0.
- **Delivered is not available.** In a shared FIFO a train displaces the owner's traffic, so with 5% of the
  link free it could still gain up to about 30%. The growth of the queue times the known capacity is
  subtracted.
- **The larger of two trains overestimated** links whose buffer is shallower than the jitter: the sent rate
  was off by over 15% in 24 of 160 model runs. Their mean, and measuring again before the capacity may rise,
  left 9. Pacing at 98% instead of 95% brought it to about 15.
- **A floor of a twentieth of the capacity** exceeds a link that has fallen from 20,000 to 512 kbit/s. Found
  by reading; the floor is now at most 250 kbit/s.

## False decreases

None in a real `storm` of 2,000 clients at a load average of 40-65 on 32 cores, where 1 of 405 trains was
discarded for lateness. None in `simulate` with 100 ms of jitter and 8% loss, or at round trips of 1.2 s.
The unit tests use 20 ms of jitter and clocks 2% apart. Over 40 seeds, the queue under 90% cross traffic
exceeded 100 ms in five (105 and 112 ms in the two that were read), and the test of a link that becomes
slower failed once.

## Final results on real processes

Real processes behind `tc tbf`, relaying up to five calls, and then beside a TCP upload. Each cell gives the worse of two runs,
with a queue of 1 s / 20 ms, on a loaded AMD EPYC
(`unshare --map-root-user --net --mount python3 tests/e2e/measure_uplink.py DIRECTORY`):

| Link, kbit/s | Estimate | Longest added delay, ms | Yields after, s | TCP's share of the link |
|---|---|---|---|---|
| 256 | 233 / 226 | 113 / 62 | 1.7 / 4.4 | 78% / 74% |
| 1,000 | 975 / 943 | 65 / 32 | 1.0 / 2.0 | 80% / 55% |
| 5,000 | 4,920 / 4,392 | 74 / 22 | 0.9 / 2.3 | 90% / 90% |
| 20,000 | 19,751 / 19,499 | 62 / 24 | 1.0 / 2.3 | 94% / 94% |
| 50,000 | 49,424 / 47,609 | 66 / 24 | 0.9 / 2.3 | 95% / 95% |
