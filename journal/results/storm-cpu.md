# How much machine a real storm needs

## Problem

The simulator charges peers no CPU, and every 20,000-client scenario passed in it. `storm` runs the same
clients and about 600 processes on one machine, and most of the first attempts were invalid because the
load generator fell behind. This entry lists them all, so that the valid ones in [results-0.1.md](results-0.1.md#storms) are
not read as the whole record.

## Attempts

| Set-up | Runs | Result |
|---|---|---|
| 8 cores shared with other work | `retry-flood` | Invalid from the warm-up, 64 s of lag |
| 24 shared cores, raised priority | `retry-flood` | Passed; 5.4 cores on average, 11.8 during the outage |
| Two runs on 16 shared cores | `cold-start`, `faults` | Both invalid, 17 s and 6 s |
| Up to seven runs on 22 cores; the host withheld 10-50% of their time | 3 `flaky-pool`, 4 `faults` | One `faults` passed, two runs were invalid, and four were stopped |
| Three runs on 14 cores, about 20% withheld | `faults` | All invalid; the stalls were simultaneous in the three. A fourth was stopped. |
| An 8-core machine for each run, at 21b550c | 5 `faults` | All passed |
| The same | 3 each of the five 20,000-client scenarios | One `flaky-pool` passed; 14 were invalid, with 4 to 25 s of lag |
| Two runs at a time on 26 cores, with staggered peaks | `sharp-storm`, `cascade`, `retry-flood`, `cold-start` | Three passed, at 6.6 to 7.7 cores on average. `cold-start` met its expectations but was invalid: 1.5 s of lag and two late dial replies. |
| One run on 30 cores | `cold-start`, the same seed | Passed |

## What it showed

- Sizing by the mean was the wrong guess, twice. The peak is over twice the mean, and it comes with the
  event: handshakes, presence signatures and overlapping probe calls. A cold start of 10,000 clients
  peaked at 7.9 cores.
- Degradation under a CPU shortage is steep. With 10 to 23 s of lag, `sharp-storm` failed 12% to 72% of
  its calls. Late keepalives look like dead supernodes, and re-attaching costs public-key work, so the
  shortage probably feeds itself; that loop has not been isolated. Real peers do not share a CPU, but
  one slow supernode could enter it, and a supernode does not yet shed load by its own processing delay.
- In a cold start, the kernel takes about 40% of the peers' and replicas' time and libsodium about 30%.
- Probe dials every 1.5 s instead of 0.5 s were tried and reverted: no gain was measured, and it made
  the workload lighter.

## Afterwards

[supernode-cpu.md](supernode-cpu.md) isolates the loop in the simulator, and adds
admission by measured processing delay.
[swarm-cost.md](swarm-cost.md) continues with the changes that made these runs cheaper. With them, at
0864a7a unless noted:

| Set-up | Runs | Result |
|---|---|---|
| Six runs at a time on 18 to 22 cores, the other cores busy | 3 `flaky-pool`, 3 `cascade` | `flaky-pool` passed. `cascade` lagged by 3.4, 6.6 and 12 s; the first run was invalid and the others were stopped. |
| A new run every 130 to 185 s on 24 cores, beside low-priority work | 3 each of `cascade` (the same seeds), `cold-start` and `retry-flood` | Eight passed. `cold-start` seed 5 met its expectations but was invalid: 1.8 s of lag and five late dial replies. |
| Alone during its peak, at da6ff93 | `cold-start` seed 5 | Passed |

A run now averages 3.3 to 4.3 cores. Sizing by that mean was wrong a third time. The virtual cores also slow
each other: the peak of `cold-start` lagged by 1.2 to 1.8 s on 24 cores while 8 others were busy, and by
under 0.1 s alone.
