# Versions side by side

The commits of each comparison ran alternately, the oldest first, one run at a time, on an otherwise idle virtual machine with 32 cores
(AMD EPYC, 128 GiB). Its host had other tenants. No run was discarded or repeated. Each commit ran its own harness and checker, with its
data in `/dev/shm`. Bold figures miss a target, or are worse than in every valid run of 0.2.

## `flash-storm`: 0.2 against a pre-release of 0.3

```sh
time cedarline storm scenarios/flash-storm.toml --seed N --out /dev/shm/out
```

90% of 20,000 clients and of their supernodes restart within 10 s. Both commits read the same file, unchanged. Each cell lists seeds 7101, 7102 and 7103.
All six runs were valid, dropped no call, and had no overload exit and no violation of `durability`, `sign_in_deadline`, `single_session` or `no_stale_ring`.
The other three promises cover storms of up to 30%, so they were not judged; of those, only `presence_lag` had samples over its bound.

| Figure | 0.2, `234cfce` | `fee1d06` | Target |
|---|---|---|---|
| Verdict | **fail, fail, fail** | pass, pass, **fail** | |
| Calls dialled | 2,977; 2,908; 3,057 | 2,953; 2,885; 3,053 | |
| Failed calls, of those judged | 209 of 2,396; 173 of 2,364; 192 of 2,480 | 6 of 2,362; 3 of 2,326; 2 of 2,456 | |
| `call_failure_rate`, % | **8.7, 7.3, 7.7** | 0.25, 0.13, 0.08 | 0.5 |
| `time_to_callable_p50`, s | 6.24, 5.40, 6.62 | 1.30, 1.43, 1.38 | |
| `time_to_callable_p95`, s | **16.1, 14.1, 17.4** | 2.96, 3.14, 3.15 | 4 |
| `time_to_callable_p99`, s | 18.8, 19.6, 22.2 | 4.17, 4.47, 4.67 | |
| `ring_latency_p50`, s | 0.74, 0.77, 0.77 | 0.60, 0.60, 0.65 | |
| `ring_latency_p99`, s | 3.74, 3.57, 3.12 | 1.84, 1.90, 1.70 | |
| `orphan_recovery_p99`, s | 6.48, 7.25, 8.77 | 4.91, 5.75, 6.31 | |
| `audio_gap_p99`, s | 1.79, 2.15, 1.67 | 1.63, 1.61, 1.36 | |
| `presence_lag_p99`, s | 37.0, 35.4, 36.2 | 36.1, **37.8, 39.0** | |
| `presence_lag_max`, s | 59.9, **69.5, 72.7** | 56.9, 55.6, **68.7** | 60 |
| Presence samples over 60 s | 0, **2, 2** | 0, 0, **4** | 0 |
| `directory_amplification` | 2.14, 2.13, 2.20 | **3.02, 3.04, 3.13** | |
| `takeover_wait_p50`, s | | 3.9, 8.6, 3.0 | |
| `takeover_wait_max`, s | | 22.2, 34.8, 30.9 | |
| `witness_kbps_mean` | | 37, **59**, 36 | 50, not in `[expect]` |
| Wall time, s | 290, 239, 237 | 290, 291, 237 | |
| User and system CPU time, s | 980 + 752, 869 + 654, 897 + 673 | **1,338 + 879, 1,396 + 897, 1,235 + 798** | |
| CPU time of the whole machine, measured by its host, s | 2,109; 1,828; 1,888 | **2,605; 2,684; 2,354** | |

- Over the three seeds, failed calls fell from 7.9% to 0.15%. In 0.2, the largest causes were a caller or a callee that had not signed in yet.
- **Seed 7103 misses `presence_lag_max`**, as it does in 0.2. The history was not kept, so the four samples were not traced.
- **The directory gets 42% more attempts for each start** at the median. The cause was not measured.
- **The run takes more CPU time**, the harness included: 28% and 29% more user and system time with the two seeds whose runs were equally long.
- `shared-patch` was not run here.

## `sharp-storm`: the baseline, 0.2 and a pre-release of 0.3

```sh
time cedarline storm scenarios/sharp-storm.toml --set duration=110s --warm-up 99s --seed N --out /dev/shm/out
```

30% of 20,000 clients and a third of the supernodes restart within 60 s. To fit nine runs into the time, the measured period was cut from 180 s to 110 s, when the last victim has returned.
So the figures are not comparable with [those of the whole scenario](baseline.md). Each cell lists seeds 7201, 7202 and 7203.

**Two runs were invalid**, and their figures are in parentheses: seed 7201 of 0.2 and of `5819f9f`. Their load generators fell behind by up to 2.4 and 2.5 s, while the host withheld CPU time.
The virtual CPUs waited 2,457 s during that seed's first two runs together, and 3,263 s during its third, against 5 to 146 s with the other seeds.
**The checker counted 2 and 1 violations of `no_stale_ring` in those two runs.** A stall can cause them, but the histories were not kept, so that is not proven.
The seven valid runs passed, with no violation of the seven promises. No run dropped a call or had an overload exit.

| Figure | Baseline, `9caa87c` | 0.2, `234cfce` | `5819f9f` |
|---|---|---|---|
| Verdict | pass, pass, pass | **invalid**, pass, pass | **invalid**, pass, pass |
| Calls dialled | 1,046; 1,098; 1,020 | (1,045); 1,094; 1,019 | (1,054); 1,099; 1,020 |
| Failed calls, of those judged | 0 of 970; 0 of 1,014; 0 of 943 | (2 of 971); 0 of 1,011; 0 of 941 | (2 of 966); 0 of 1,006; 0 of 933 |
| `time_to_callable_p50`, s | 0.73, 0.74, 0.75 | (1.05), 0.63, 0.64 | (1.01), 0.37, 0.38 |
| `time_to_callable_p95`, s | 1.12, 1.10, 1.10 | (2.62), 1.23, 1.15 | (2.12), 0.77, 0.88 |
| `time_to_callable_p99`, s | 1.27, 1.22, 1.24 | (3.11), 1.60, 1.54 | (2.47), 0.96, 1.07 |
| `ring_latency_p50`, s | 0.55, 0.54, 0.54 | (0.73), 0.53, 0.52 | (0.76), 0.34, 0.34 |
| `ring_latency_p99`, s | 1.07, 0.95, 0.98 | (2.61), 1.40, 1.41 | (2.49), 0.76, 0.82 |
| `orphan_recovery_p99`, s | 1.06, 1.18, 1.05 | (3.59), 1.57, 1.47 | (3.96), 1.00, 1.34 |
| `audio_gap_p99`, s; target 1 | 0.41, 0.41, 0.77 | (**1.79**), 0.76, 0.41 | (**5.19**), **0.96, 0.81** |
| `presence_lag_p99`, s | 19.2, 17.7, 18.9 | (20.2), 20.9, 20.5 | (21.1), 20.6, **21.4** |
| `presence_lag_max`, s | 34.3, 28.2, 29.9 | (38.2), 34.8, 34.0 | (35.8), 32.0, **35.3** |
| `directory_amplification` | 1.01, 1.01, 1.02 | (1.15), 1.20, 1.17 | (1.23), 1.18, **1.25** |
| `directory_datagrams_per_start` | 1.16, 1.15, 1.16 | (3.22), 2.74, 2.72 | (4.21), **2.81, 2.92** |
| `supernode_control_kbps_mean` | 481, 458, 451 | (414), 416, 408 | (469), **448, 444** |
| `supernode_control_kbps_max` | 1,375; 1,297; 1,406 | (1,132); 1,223; 2,054 | (1,833); 1,256; 1,277 |
| `idle_client_kbps` | 0.51, 0.50, 0.48 | (0.69), 0.69, 0.67 | (1.59), **0.85, 0.87** |
| Wall time, s | 228, 273, 225 | (228), 275, 223 | (277), 276, 224 |
| User and system CPU time, s | 1,293; 1,543; 1,318 | (1,477); 1,254; 1,092 | (2,163); **1,431; 1,262** |

The comparisons use the two seeds that are valid for all three commits.

- **Faster.** The median time to callable is 50% below the baseline's and 41% below that of 0.2. The median ring latency is 38% and 35% below.
- **More traffic.** An idle client sends 77% more than in the baseline and 27% more than in 0.2. The directory gets 2.5 times the baseline's datagrams for each start.
- **CPU time**, the harness included, is 15% above that of 0.2, and 6% below the baseline's.
- **Presence** lags 15% longer than in the baseline at p99, as in 0.2.
- `audio_gap_p99` has 33 to 53 samples a run, so it is each run's longest gap. Both valid runs of `5819f9f` meet the target, but are above every valid run of the older commits.
- With no failed call among about 1,000, these runs show no difference in `call_failure_rate`.
- The harness changed too: [the baseline's](baseline.md) matches probes and shapes the warm-up differently.

## A clean build: 0.2 against a pre-release of 0.3

```sh
rm -rf build; time CCACHE_DISABLE=1 make all
```

This configures and builds the programs, without the tests, with GCC 12.2. The packages were installed before.

| Figure | 0.2, `234cfce` | `26ddf4f` | Change of the median |
|---|---|---|---|
| User and system CPU time, s | 2,171; 2,028; 1,737 | **2,249; 1,815; 1,890** | -7%, within the range of 0.2 |
| Wall time, s | 98, 92, 82 | **124, 101, 103** | **+12%** |
| Object files | 437 | 588 | +35% |
| Lines of C++ in `src/` and `include/` | 90,095 | 125,289 | +39% |

**The target of 60% of 0.2's CPU time is missed**, with 93%, which three runs cannot tell from no change. An object file takes 69% of the time that it took, and there are more of them.
The builds for the `flash-storm` runs agree: 2,058 s against 1,982 s, one run each. A build with the tests was not compared.
