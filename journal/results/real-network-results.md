# The storms on real networks, all runs

Every run of 20,000 clients on real processes since the peers stopped being told their uplink. The protocol's code differs
between 4092f56 and d587508 only in two fixes of takeover notices and in a socket option.

## `real-morning`

| Code, runner, seed | Verdict | Failed calls | Callable, p99 (3 s) | Audio gap, p99 (1.5 s) |
|---|---|---|---|---|
| 129dfe9, `swarm` on 8 machines, 21 | Fail | 0 of 2,834 | **3.47 s** | 0.81 s |
| 4092f56, `storm`, 101 | Fail | 1 of 2,875 | 2.91 s | **3.16 s** |
| 4092f56, `storm`, 102 | Invalid | 14 of 2,797 | 2.77 s | 2.60 s |
| 6852e0b, `storm`, 103 | Invalid | 4 of 2,760 | 4.08 s | 0.81 s |
| 6852e0b, `storm`, 104 | Invalid | 10 of 2,807 | 3.71 s | 2.92 s |
| d587508, `swarm` on 5 machines, 102 | Fail | 0 of 2,794 | **3.13 s** | 1.40 s |
| The same, 103 | Fail | 1 of 2,752 | **3.55 s** | 1.30 s |
| The same, 104 | Fail | 0 of 2,797 | 2.82 s | **1.66 s** |

The invalid runs were our mistake. The first shared its machine with ten audits, and the other two with each other and with
`sharp-storm` at 1,000 kbit/s, which was invalid too (1 of 1,796 calls failed). The generator fell up to 3.4 s behind. In the
last three, 125 replies came after their 5 s deadline; the six that we looked up were 0.03 to 0.8 s late. An earlier start of seed 103 was
stopped in its warm-up. Alone on the machine, `sharp-storm` at 1,000 kbit/s passed on seed 102 at d587508 (0 of 1,680).
With its own uplinks it passed on seed 101 at 4092f56 (0 of 1,776).

- **The audio gap** has about 60 samples, so its p99 is the worst call. In seed 101 that call had lost audio in one direction for 20 s before
  its relay died. That fits an end whose own uplink is full, which sends one copy and so fails over slowly ([path-quality.md](../decisions/path-quality.md)).
- **The slowest starts** are busy hosts that pay about six round trips after their link comes up ([late-link.md](../decisions/late-link.md)). Two
  of them include a commit across regions.
- **The ring's p99 is 2.4 s**, because it waits for a media path ([call-round-trips.md](../decisions/call-round-trips.md)).

## `pool-loss` against the release

`storm`, alternately on an otherwise idle 32-core machine, seeds 101, 102 and 103. The release's harness told each peer its uplink.

| | 0306744 | 6852e0b |
|---|---|---|
| Failed calls (0.5%) | **0.86, 2.02, 1.81%** | 0.06, 0.12, 0.12% |
| Orphans, p99 (4 s) | **9.1, 10.1, 9.1 s** | 3.5, 3.7, 3.8 s |
| Audio gap, p99 (2 s) | **7.1, 8.0, 6.4 s** | **2.4, 2.2, 2.2 s** |
| Presence, max | 37, 42, 58 s | 28, 31, 29 s |
| Callable, p99 | 1.15, 1.15, 1.22 s | 1.73, 1.75, 1.75 s |
| CPU time of the whole run | 1,491, 1,275, 1,300 s | 1,804, 1,597, 1,713 s |

Two things got worse. The run costs a third more CPU, for which pings, uplink probes and a larger pool are the likely causes. A start takes
0.55 s longer at p99, which was not traced; a probe call's ring now also waits for its media path.

## The cases

`simulate` at 4092f56, seeds 11 to 20, which nothing was tuned to. `stuck-presence`, `permit-expiry` and `relay-replacement` pass on all
ten; the first has a worst presence lag of 53 s. `relay-capacity` passes on nine. Seed 14 fails 6 of 533 calls against a limit of 0.5%,
all by late audio, with a pool of only 15 supernodes.

## The sweep

`scenarios/batches/links.toml` at 4092f56, two seeds. [honest-harness.md](../decisions/honest-harness.md) has the old protocol's.

| Uplink, kbit/s | 256 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|
| Old protocol | 99% | 82% | 21% | 0 |
| Now | 0.2-1.1%, and `presence_lag` is broken | 0 | 0 | 0 |

| Round trip, ms | 300 | 450 | 600 | 700 | 800 | 1,200 |
|---|---|---|---|---|---|---|
| Old protocol | 0 | 1% | 27% | 97% | | 100% |
| Now | 0-0.2% | 0-0.5% | 23% | 33% | 50% | 96% |
| Forced by the path's delay | 0 | 0 | 20% | 20% | 20% | 90% |

At 700 and 800 ms, 13 and 30 points are not forced. Their cause was not examined.
