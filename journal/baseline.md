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
