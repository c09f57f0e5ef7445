# The baseline

Commit `9caa87c` is the first with the whole system, its README and all three seeds of the baseline
storm passing on one build. Later versions are measured against it.

```sh
cedarline storm scenarios/baseline.toml --seed N --out out
```

5,000 clients; 30% of them and a third of the supernodes are killed within 20 s. The three seeds ran
at the same time, at raised priority, on 16 virtual cores of a busy AMD EPYC (2.6 GHz).

| Seed | 1 | 2 | 3 | Target |
|---|---|---|---|---|
| Violations of the seven promises | 0 | 0 | 0 | 0 of the first four |
| Dropped calls | 0 of 879 | 0 of 795 | 0 of 864 | 0 |
| Failed calls | 0 of 818 | 0 of 741 | 0 of 815 | 3% |
| `time_to_callable_p95` | 1.13 s | 1.22 s | 1.18 s | 5 s |
| `time_to_callable_p99` | 1.34 s | 1.62 s | 1.28 s | |
| `ring_latency_p99` | 1.02 s | 1.10 s | 0.95 s | |
| `orphan_recovery_p99` | 6.12 s | 6.13 s | 1.24 s | |
| `presence_lag_p99` | 22.2 s | 24.1 s | 22.1 s | |
| `directory_amplification` | 1.07 | 1.03 | 1.01 | |
| CPU time of the whole run | 299 s | 298 s | 293 s | |

## Runs that did not count

- Three seeds at once on 8 cores that other work shared, at `4a2e6bd`: the generator fell 36 to 45 s
  behind, 98% of calls failed, and all three runs were reported as invalid. One such run needs about
  2.4 cores at its peak, so that was a lack of CPU, and the lag check caught it.
- Earlier, seed 2 had six dial replies past their deadline when the harness lagged 2.3 s at a load
  average of 100.

## Where the CPU goes

For each run, in the storm: supernodes 0.83 core, the shared client processes 0.76, etcd 0.47, the
replicas 0.26 and idle eligible peers 0.04. About half of the peers' time is in the kernel. A
supernode's process first woke for every packet, 630 times a second during `retry-flood`'s outage; it
now handles what has arrived once each 4 ms. That gain was not measured by itself.

## Against `0077c7f`, on the same storm

```sh
cedarline storm scenarios/sharp-storm.toml --seed N --out out
```

20,000 clients; 30% of them and a third of the supernodes restart within 60 s. The two commits ran alternately,
one run at a time, on an otherwise idle 32-core AMD EPYC virtual machine. Each cell lists seeds 2, 3 and 4.
All six runs passed, with no violation of the seven promises and no overload exit.

| Figure | `9caa87c` | `0077c7f` | Change of the median |
|---|---|---|---|
| Failed calls | 1 of 1,718; 0 of 1,745; 0 of 1,749 | 0 of 1,719; 0 of 1,736; 0 of 1,750 | |
| Dropped calls | 0 of 6,144 in all | 0 of 6,132 in all | |
| `time_to_callable_p95`, s | 1.12, 1.15, 1.07 | 0.95, 0.94, 0.93 | -16% |
| `time_to_callable_p99`, s | 1.27, 1.25, 1.19 | 1.21, 1.14, 1.13 | -9% |
| `ring_latency_p99`, s | 0.90, 0.98, 0.96 | 0.88, 0.88, 0.89 | -8% |
| `orphan_recovery_p99`, s | 1.13, 1.17, 1.12 | 0.99, 1.06, 1.03 | -9% |
| `audio_gap_p99`, s | 0.42, 0.42, 0.74 | 0.72, 0.64, 0.51 | **+52%**, within the baseline's range |
| `presence_lag_p99`, s | 18.4, 18.4, 18.3 | 15.9, 15.7, 15.4 | -14% |
| `presence_lag_max`, s | 33.9, 29.2, 35.0 | 28.9, 28.8, 35.4 | -15%; the worst run is no better |
| `directory_amplification` | 1.030, 1.014, 1.016 | 1.017, 1.010, 1.011 | -0.5% |
| `supernode_load_mean` | 191, 193, 192 | 193, 194, 192 | None |
| `supernode_control_kbps_mean` | 314, 311, 324 | 293, 287, 282 | -9% |
| `supernode_control_kbps_max` | 1,370, 1,287, 1,397 | 1,373, 1,457, 1,948 | **+6%** |
| The harness's worst lag, ms | 114, 9, 9 | 30, 30, 38 | |
| Wall time, s | 345, 294, 344 | 346, 302, 346 | None |
| CPU time of the whole machine, s | 2,319, 2,087, 2,327 | 1,416, 1,293, 1,398 | -40% |

- One failed call against none shows no change in `call_failure_rate`; both commits are within the goal of 0.1%.
  That call's callee was an orphan, and was reported unreachable.
- The storm runs in real time, so the scenario and its drain set the wall time. The CPU time includes the
  harness, which became cheaper too (swarm-cost.md). The product's share of the gain was not measured apart.
- Each commit was judged by its own checker.
- `audio_gap_p99` has 33-47 samples a run, so it is each run's longest gap. Three runs cannot tell its
  increase, or that of the control traffic's peak, from noise.

## Against `e705cea`, on the same storm and seed

```sh
time cedarline storm scenarios/sharp-storm.toml --seed 2 --warm-up 99s --out out
```

The two commits ran alternately, the baseline first, on a 32-core AMD EPYC virtual machine with 128 GiB that ran
nothing else. Its host had other tenants. Each cell lists the three runs in order, and no run was discarded or
repeated. All six passed, with no violation of the seven promises and no overload exit.

| Figure | `9caa87c` | `e705cea` | Change of the median |
|---|---|---|---|
| Failed calls | 0 of 1,720; 0 of 1,716; 0 of 1,718 | 0 of 1,722; 0 of 1,720; **4 of 1,717** | |
| Dropped calls | 0 of 6,027 in all | 0 of 6,023 in all | |
| `time_to_callable_p50`, s | 0.72, 0.74, 0.73 | 0.61, 0.63, **0.82** | -14% |
| `time_to_callable_p95`, s | 1.13, 1.10, 1.11 | 0.82, 0.83, **1.44** | -25% |
| `time_to_callable_p99`, s | 1.25, 1.29, 1.22 | 0.99, 0.96, **1.73** | -21% |
| `ring_latency_p50`, s | 0.54, 0.54, 0.55 | 0.53, 0.53, **0.63** | -3% |
| `ring_latency_p99`, s | 0.96, 1.00, 1.00 | 0.91, 0.86, **1.56** | -9% |
| `orphan_recovery_p99`, s | 1.11, 1.16, 1.08 | 1.01, 1.06, **1.60** | -4% |
| `audio_gap_p99`, s | 0.39, 0.40, 0.74 | 0.40, 0.39, 0.77 | None |
| `presence_lag_p99`, s | 17.5, 17.6, 17.8 | 15.8, 17.1, 17.2 | -3% |
| `presence_lag_max`, s | 28.6, 33.4, 26.6 | 29.8, 26.8, 30.2 | +4%, within the baseline's range |
| `directory_amplification` | 1.008, 1.007, 1.010 | 1.011, 1.015, 1.017 | +0.6% |
| `supernode_load_mean` | 191, 190, 192 | 193, 192, 192 | None |
| `supernode_control_kbps_mean` | 307, 311, 323 | 282, 278, 300 | -9% |
| `supernode_control_kbps_max` | 1,332, 1,361, 1,385 | **1,847, 2,142, 1,872** | **+38%** |
| `idle_client_kbps` | 0.36, 0.37, 0.39 | 0.34, 0.35, 0.38 | -8% |
| The harness's worst lag, ms | 10, 11, 15 | 8, 10, **1,334** | |
| Time that the virtual CPUs waited for the host, s | 38, 45, 25 | 20, 33, **2,367** | |
| Wall time, s | 344, 344, 344 | 346, 346, 346 | None |
| User and system CPU time, s | 936 + 925, 851 + 950, 845 + 916 | 682 + 418, 690 + 421, 620 + 734 | -38% |
| CPU time of the whole machine, measured by its host, s | 2,413, 2,335, 2,285 | 1,361, 1,374, 1,441 | -41% |

- **The last run misses the goal of 0.1% failed calls**, with 0.23%: two `permit_expired_while_ringing`, one
  `late_audio` and one `no_audio`. The host withheld a fifth of the machine's CPU time during it. That is the
  likely cause, but the history was not kept, so the calls were not matched to the stalls. The checker judged the run
  valid. No run of the baseline met such a host.
- **The peak of a supernode's control traffic has regressed.** It is above the baseline's range in all three runs,
  as in two of the three of `0077c7f`. The cause was not investigated.
- `audio_gap_p99` has 21-57 samples a run, so it is each run's longest gap.

Each commit ran its own harness and checker. These differences bear on the table:

| Difference in `e705cea` | Figures affected |
|---|---|
| A probe is matched to the device that asked for it, not to its user's current device. A probed start that nobody dials counts as never callable. | Time to callable and orphan recovery. The former has 658-661 samples in all six runs. |
| The warm-up has a shaped start rate, and its starts end 25 s before the measured period instead of 45 s. | The state at the start: 106-108 supernodes against 105-110, and 20,000 clients signed in with both. |
| Timers fall on ticks of half the least round trip, from 4 to 10 ms, instead of 4 ms. | Latencies and CPU time |
| The harness is cheaper (swarm-cost.md). | CPU time. The product's share of the gain was not measured apart. |

The checker's code for the other metrics is the same in both commits.
