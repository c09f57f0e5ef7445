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
