# Versions side by side

The commits of each comparison ran alternately, the oldest first, one run at a time, on an otherwise idle virtual machine with 32 cores
(AMD EPYC, 128 GiB). Its host had other tenants. No run was discarded or repeated. Each commit ran its own harness and checker, with the default
options and its data in `/dev/shm`. Bold figures miss a target, or are worse than in every run of 0.2.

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
