# The storms in simulation, after the bug fixes since ff51f76

The fixes changed calls, promotion and presence, and the only run with 300,000 clients was of release 0.1. No run in this table violated any
of the seven promises, or dropped a call.

```sh
cedarline simulate scenarios/patch-morning.toml --no-history --threads 7 --out out
cedarline simulate scenarios/NAME.toml --seed N --threads 1 --out out
```

The last four rows add `--no-history --set population.online=10000 --set population.accounts=50000`. Times are in seconds, and bold ones miss the
scenario's `[expect]`.

| Scenario | Commit | Seed | Failed calls | Callable, p99 | Orphans, p99 | Audio gap, p99 | Presence, max |
|---|---|---|---|---|---|---|---|
| `patch-morning` | 6eebdbf | 1 | 0 of 60,751 | 1.36 | 1.34 | **0.54** | 30 |
| `real-morning` | 6eebdbf | 101 | 0 of 2,880 | **3.07** | 2.48 | **2.63** | 33 |
| `real-morning` | 6eebdbf | 102 | 0 of 2,795 | **3.01** | 2.19 | 0.88 | 34 |
| `real-morning` | 326c5ab | 101 | 0 of 2,882 | **3.08** | 2.38 | **2.23** | 41 |
| `real-morning` | 326c5ab | 103 | 0 of 2,746 | **3.44** | 2.32 | 1.18 | 32 |
| `real-morning` | 326c5ab | 104 | 0 of 2,802 | 2.82 | 2.36 | **1.97** | 37 |
| `real-morning` | 7c4dc4b | 105 | 0 of 2,857 | **3.29** | 2.47 | **3.97** | 37 |
| `real-morning` | 7c4dc4b | 106 | 1 of 2,803 | **3.21** | 2.46 | 1.37 | 36 |
| `real-morning` | 7c4dc4b | 90419 | 0 of 2,803 | **3.25** | 2.19 | **2.27** | 34 |
| `sharp-storm` | 6eebdbf | 101 | 0 of 1,783 | 1.40 | 1.46 | 0.50 | 36 |
| `sharp-storm` | 6eebdbf | 102 | 0 of 1,681 | 1.25 | 1.45 | 0.50 | 31 |
| `sharp-storm` | 326c5ab | 103 | 0 of 1,738 | 1.28 | 1.58 | 0.53 | 35 |
| `sharp-storm` | 326c5ab | 104 | 0 of 1,651 | 1.26 | 1.36 | **1.10** | 36 |
| `sharp-storm` | 7c4dc4b | 105 | 0 of 1,709 | 1.35 | 1.39 | 0.46 | 39 |
| `sharp-storm` | 7c4dc4b | 106 | 0 of 1,748 | 1.46 | 1.71 | 0.62 | 35 |
| `pool-loss` | 6eebdbf | 101 | 2 of 1,748 | 1.54 | 3.11 | 1.26 | 28 |
| `pool-loss` | 6eebdbf | 102 | 2 of 1,677 | 1.67 | **8.09** | **2.02** | 31 |
| `pool-loss` | 326c5ab | 103 | 0 of 1,700 | 1.72 | 3.43 | 1.10 | 35 |
| `pool-loss` | 326c5ab | 104 | 1 of 1,636 | 1.52 | 3.93 | 1.12 | 37 |
| `pool-loss` | 7c4dc4b | 105 | 0 of 1,718 | 1.38 | 3.23 | 1.12 | 29 |
| `pool-loss` | 7c4dc4b | 106 | 1 of 1,707 | 1.70 | 3.31 | 1.27 | 33 |
| `cascade` | 7c4dc4b | 1 | 0 of 309 | 1.32 | 3.41 | 0.69 | 36 |
| `cold-start` | 7c4dc4b | 1 | 2 of 295 | 13.47 | 1.14 | 0.33 | 32 |
| `flaky-pool` | 7c4dc4b | 1 | 0 of 663 | 1.36 | 1.44 | 0.65 | 37 |
| `retry-flood` | 7c4dc4b | 1 | 43 of 247 | 52.87 | 2.76 | 0.75 | 26 |

- `patch-morning` checked 57,578 calls, 89,953 restarts and 49,784 presence samples. It took 71 minutes, 4.0 hours of CPU time and 5.9 GiB
  on 7 AMD EPYC virtual cores that other runs shared. Release 0.1 took 13 minutes on 8 cores; the difference was not examined.
- The slowest orphan of `pool-loss` with seed 102 was callable after 13 s. That was not examined either.
- `cold-start` and `retry-flood` are no storms by the definition, so three promises were only counted.
- With `--set policy.preset=naive`, `cascade` failed 298 of 320 calls and dropped 143 of 258.

## The batch `links`

`tools/run_batch.py --batch scenarios/batches/links.toml --out out`, at 7c4dc4b, seeds 1 and 2. No call was dropped. One run at 256 kbit/s
**broke `presence_lag`**, with one sample of 61 s ([K16](../bugs/K16.md)). One at 5,000 kbit/s missed `audio_gap_p99`, with 1.6 s.

| Uplink, kbit/s | 256 | 500 to 5,000 |
|---|---|---|
| Failed calls | 1.6-1.7% | 0 |

| Round trip, ms | 100, 300 | 450 | 600 | 700 | 800 | 1,200 |
|---|---|---|---|---|---|---|
| Failed calls | 0 | 0.2-0.5% | 20-22% | 25% | 48% | 96-97% |
| Forced by the delay, of about 430 | 0 | 0 | 83-87 | 86-88 | 87-88 | 392-422 |

## At commit a85e397

Seeds 107 and 108 ran with the later fixes, and with the wider scope of the checker. None violated a promise or dropped a call.
`pool-loss` failed 0 of 1,705 and 2 of 1,694 calls, and passed. `sharp-storm` failed none of 3,453; seed 107 missed `audio_gap_p99` with 1.01 s.
Both runs of `real-morning` were stopped after 7 minutes, without a result.

## At commit 2e67272

The full populations, with the command above. None violated a promise or dropped a call.

| Scenario | Seed | Failed calls | Callable, p99 | Orphans, p99 | Audio gap, p99 | Presence, max |
|---|---|---|---|---|---|---|
| `real-morning` | 101 | 0 of 2,880 | 2.75 | 2.49 | **2.90** | 36 |
| `real-morning` | 102 | 0 of 2,798 | **3.02** | 2.19 | 0.87 | 36 |
| `real-morning` | 90419 | 0 of 2,793 | **3.15** | 2.29 | 1.07 | 44 |
| `sharp-storm` | 101 | 0 of 1,780 | 1.42 | 1.55 | 0.50 | 34 |
| `sharp-storm` | 102 | 0 of 1,680 | 1.32 | 1.28 | **2.10** | 35 |
| `sharp-storm` | 103 | 0 of 1,736 | 1.40 | 1.49 | **1.54** | 35 |
| `pool-loss` | 101 | 0 of 1,759 | 1.60 | 3.62 | 1.32 | 28 |
| `pool-loss` | 102 | 4 of 1,674 | 1.56 | 3.48 | 1.23 | 55 |
| `pool-loss` | 103 | 3 of 1,705 | 1.73 | 3.54 | **2.19** | 54 |
| `pool-loss` | 104 | 3 of 1,630 | 1.51 | 3.44 | 1.34 | 36 |
| `pool-loss` | 105 | 2 of 1,716 | 1.59 | 3.36 | 1.25 | 43 |
| `pool-loss` | 106 | 0 of 1,707 | 1.68 | **4.52** | 1.28 | 40 |

Seed 90419 also missed `overload_exits`. The longest presence lag and the failed calls of `pool-loss`, and the audio gaps of `sharp-storm`, are higher than in
the first table.

Ten fresh seeds of `pool-loss`, 111 to 120, ran at two commits to see whether that is a regression. None violated a promise or dropped a call. The presence
lag did not rise. The failed calls did again, by too few to exclude chance; all 20 had an end that had just lost its supernodes. The audio gaps of
`sharp-storm` were not compared again.

| Commit | Failed calls | Presence, max | Runs that miss an `[expect]` bound |
|---|---|---|---|
| 945a53e | 13 of 16,818 | 29-40 | 1: orphans, 4.02 s |
| fbf8d14 | 20 of 16,820 | 28-38 | 2: orphans, 5.05 s; audio gap, 2.02 s |

## At commit 9f19668

The first nine rows of 2e67272's table ran again. None violated a promise or dropped a call. `sharp-storm` and `pool-loss` gave the same figures.
`real-morning` failed none of 8,469 calls. Its seed 101 missed the audio gap with 2.90 s, and seed 90419 the time to callable with 3.04 s and `overload_exits` with 1.
