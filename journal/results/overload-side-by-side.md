# All budgets together, against 0.3

ff8d915e and 6ceb3d93 ran alternately, three times each, on an otherwise idle machine of 32 cores. In each run the two real storms had two cores each, and the four simulations shared the rest. The hypervisor withheld 2 to 197 CPU seconds a run.
The new code also has every bug fix since 0.3.

## Real processes on one core

| A pause of 10 s, 5,500 clients | 0.3 | Now |
|---|---|---|
| Utilization before it | 54, 64, 70% | 54, 75, 61% |
| Saturated after it | A shard died in the first two runs; 110 s | 30, **50**, 30 s |
| The pool, from about 30 | 120, 126, 124 | 30, 31, 32 |
| Failed calls from 60 s after it | No verdict in two runs; 147 of 205 | 0 of 186, 184 and 186 |

The target of 30 s is for 74%, so it is missed. The samples are 10 s apart.

| A restart of 90% of 4,500 clients at 40 s | 0.3 | Now |
|---|---|---|
| 95% signed in and attached at | 150, 150, 140 s | 120, 130, 120 s |
| Saturated for | 90, 90, 70 s | 40, 60, 40 s |
| Failed calls from 40 s on | 181, 162, 136 | 68, 99, 65 |
| Failed calls of the first 20 s, of about 44 | 0, 0, 0 | **0, 5, 6** |

The last row follows the warm-up, when the core was 92 to 97% busy, against 72 to 94%. It is not traced.

## Simulated recovery

The whole scenarios, with 20,000 clients, `--media-sample 0.1` and the fresh seeds 9201 to 9203. Every one keeps its bound on failed calls, and breaks no promise that it judges.

| Scenario | Figure | 0.3 | Now |
|---|---|---|---|
| `total-pool-loss` | Failed calls of 3,350; bound 16 | 5, 13, 11 | 12, 10, 5 |
| | Orphans, p99 | 3.6, 3.6, 3.7 s | **3.8, 4.0, 3.6 s** |
| | Time to callable, p95 | 2.2, 2.2, 2.4 s | **2.8, 2.7, 2.7 s** |
| `pool-loss` | Failed calls of 1,660; bound 8 | 2, 2, 1 | 1, 1, 2 |
| | Orphans, p99 | 2.7, 2.7, 2.7 s | **2.9, 2.9, 2.9 s** |
| | Presence lag, worst | 34, 35, 32 s | 34, 30, **57 s** |
| `flash-storm` | Failed calls of 2,400; bound 11 | 2, 8, 4 | **3, 9, 9** |
| | Orphans, p99 | 4.9, 4.8, 6.6 s | 6.4, 7.2, 5.3 s |
| | Time to callable, p95 | 3.3, 2.9, 3.1 s | **3.7, 3.6, 3.8 s** |
| | Presence lag, worst; bound 60 s | **65**, 51, 54 s | **60.1, 71**, 57 s |
| `shared-patch` | Failed calls of 4,500; bound 4 | 0, 1, 1 | 0, 1, 0 |
| | Time to callable, p95 | 2.2, 2.2, 2.3 s | **2.4, 2.4, 2.3 s** |
| | Directory amplification | 12.1, 12.3, 12.2 | 2.6, 2.6, 2.6 |

**So some recovery is slower.** A restarted client is callable 0.1 to 0.7 s later at p95, except in `pool-loss`, and `flash-storm` misses its presence bound on two seeds instead of one. [The send budget](../decisions/send-budget.md) showed the first by itself. The rest is not attributed.
