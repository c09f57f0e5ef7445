# Cost of the bug fixes since `ff51f76`

## CPU per operation, at `0894ab2`

`0894ab2` took 10% to 38% more CPU time per operation than `ff51f76`, by the median. Kamailio and coturn, which did
not change, took up to 23% more in the same runs, so the share that the fixes caused is not isolated.

The commits ran this command alternately, `ff51f76` first, three times each without a warm-up, on a 32-core AMD EPYC
virtual machine that ran nothing else. No run was discarded or repeated.

```sh
make bench BENCH_OPTIONS="--paths resume password_sign_in relay call_setup --runs 1 --seconds 3"
```

Figures are server CPU µs per successful operation, in run order. The ratio is `0894ab2` over `ff51f76`.

| Path | `ff51f76` | `0894ab2` | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| `resume` | 16.7, 18.1, 17.5 | 19.5, 21.7, 21.0 | 1.20 | No |
| `password_sign_in` | 135, 129, 127 | 141, 177, 181 | 1.38 | No |
| `call_setup`, direct | 135, 123, 141 | 170, 164, 151 | 1.22 | No |
| `call_setup`, relayed | 318, 259, 308 | 316, 417, 385 | 1.25 | Yes |
| `relay` | 6.30, 5.80, 7.10 | 6.70, 6.95, 7.24 | 1.10 | Yes |

The reference systems, in the same runs:

| System | With `ff51f76` | With `0894ab2` | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Kamailio, `resume` | 38.8, 38.2, 55.2 | 40.9, 44.7, 39.7 | 1.05 | Yes |
| Kamailio, `password_sign_in` | 695, 694, 689 | 761, 858, 944 | 1.23 | No |
| Kamailio, `call_setup` | 191, 186, 194 | 215, 253, 208 | 1.12 | No |
| The same on three cores | 328, 292, 315 | 389, 309, 313 | 0.99 | Yes |
| coturn, `relay` | 14.2, 14.3, 12.4 | 14.6, 17.2, 15.1 | 1.07 | No |
| The bare echo loop | 5.96, 5.19, 5.68 | 7.78, 6.07, 6.15 | 1.08 | No |

- The virtual CPUs waited longer for the host in every run of `0894ab2`: 4.8, 3.0 and 2.0 s, against 0.6, 0.7 and 1.6 s.
- The p99 latency of a direct call was 146, 138 and 140 ms at `0894ab2`, against 70, 74 and 69 ms. That of a relayed
  call was 203, 215 and 199 ms, against 177, 161 and 170 ms.
- Kamailio's median over Cedarline's for `resume` fell from 2.22 to **1.95**, below the target of 2.
- Cedarline's success rate was 100.00% on every path and run, except 99.91% for `resume` in the second run of `ff51f76`.
- A timeout of 160 s per run interrupted five of the six runs in the set-up of the last measurement, `cedarline_cold`,
  after all figures above were printed. Its only result is 4,412 µs, at `ff51f76`, so it has no comparison.
- `bench/` is the same in both commits, but each built the load generators from its own sources. `overload` was not run.

A repetition of `resume` and `call_setup` at `fbf8d14` gave no figure: a timeout of 105 s ended all six runs before they printed. The CPU cost per
operation of the fixes after `0894ab2` is therefore unknown.

## The loss of the pool, at `945a53e`

The commits ran `cedarline storm scenarios/pool-loss.toml --seed N` alternately, `ff51f76` first, on the same kind of machine. Each
used its own harness, so only `945a53e` let hosts behind a NAT stand for election. No run was discarded. All six were valid, kept the
seven promises and dropped no call. Bold figures miss the scenario's `[expect]`.

| Seed | Commit | Failed calls | Callable, p99 | Orphans, p99 | Audio gap, p99 | Presence, max | CPU time |
|---|---|---|---|---|---|---|---|
| 20271 | `ff51f76` | 2 of 1,637 | 1.72 s | **7.25 s** | 1.46 s | 34 s | 1,597 s |
| 20271 | `945a53e` | 2 of 1,639 | 1.67 s | 3.56 s | 1.77 s | 41 s | 1,699 s |
| 20274 | `ff51f76` | 3 of 1,685 | 1.83 s | **4.40 s** | 1.37 s | 28 s | 1,854 s |
| 20274 | `945a53e` | 2 of 1,679 | 1.79 s | 3.94 s | 1.86 s | 29 s | 1,997 s |
| 20277 | `ff51f76` | 1 of 1,706 | 1.78 s | 3.68 s | 1.42 s | 34 s | 1,971 s |
| 20277 | `945a53e` | 0 of 1,699 | 1.77 s | 3.34 s | 1.30 s | 29 s | 1,970 s |

The median CPU time, of the whole machine, rose by 6%, which is inside the range of `ff51f76`. The median audio gap rose from 1.42 to 1.77 s.

Seed 20271 also ran three times at `945a53e` on a shared machine whose hypervisor withheld a third to two thirds of the CPU time
demanded. All three runs were invalid: the load generator fell behind by 2.9 to 6.3 s. They had 21 to 2,234 violations of
`no_stale_ring`, of which those read were late replies, and failed 1.1% to 7.4% of the calls.
