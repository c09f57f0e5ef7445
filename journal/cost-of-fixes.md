# CPU cost of the bug fixes from `ff51f76` to `0894ab2`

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
