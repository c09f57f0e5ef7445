# Presence lags by over 60 s after the loss of most of a pool (open)

**Found by** a model, in simulations of `flash-storm` and of slow pools. Both are beyond the 30% that `presence_lag` covers.

## `flash-storm`

With 20,000 clients and `--media-sample 0.1`, [the turns of long lists](long-list-starves.md) and [the repeated reports](congested-server-keeps-records.md) gave these longest lags, one run each.

| Code | Seeds | Longest lag, s |
|---|---|---|
| [Before](../results/overload-side-by-side.md) | 9201 to 9203 | 60.1, 71, 57 |
| With both | 1, 2 | 66, 61 |
| The same, on later code | 9201 to 9203; 1 to 3 | 52, 50, 53; 36, 36, 58 |
| With the attempt below, and [the merge](K16.md#merging-a-slow-group-failed) | 1 to 3 | 45, 67, 60 |

Seed 9202 of the third row had one exit for overload, and seed 3 failed 0.55% of its calls; the scenario allows neither.

**Cause.** The clients that waited longest for a confirmation were at newly promoted supernodes with 500 to 900 kbit/s. Signalling took two thirds of that, and the index's sessions and responses the rest, so updates
waited for most of a minute. The server reported a delay of 2 to 4 s, because it divides its backlog by everything that the index sends, and so it refused and shed nobody.

**Attempt.** "Try reporting the oldest turn's wait as the index's delay" lets it do so. The moves cost what they gain: see the table below. In `flash-storm` it ran only together with the merge. It was reverted.

## 80% of a pool with 1 Mbit/s

`simulate scenarios/pool-loss.toml --presence-sample 1 --media-sample 0.1`, with 3,000 clients of 15,000 accounts, `supernode.uplink_kbps=1000` and `event.0.supernode_fraction=0.8`.

| Code | Longest lag of seeds 1 to 7, s | Failed calls, % |
|---|---|---|
| Before | 48, 41, 66, 45, 93, 60, 64 | 8.0, 8.7, 9.6, 6.0, 12.5, 7.7, 7.7 |
| With both fixes, and other changes | 68, 44, 84, 69, 70, 45, 61 | 10.6, 9.2, 10.2, 7.2, 13.0, 8.8, 8.5 |
| With the attempt | 61, 74, 70 | 10.3, 7.9, 9.3 |
| With the merge | 96, 74, 101 | 13.1, 9.6, 11.6 |

So nothing has gained here, and a point more of the calls fail on every seed. Without the repeated reports, seeds 1, 4, 6 and 7 failed 11.7, 7.1, 6.5 and 2.9%, which neither shows nor excludes them as the cause.

**Test.** `test_loss_of_most_of_a_slow_pool_keeps_its_bounds` is an expected failure. At its small size it fails by the orphans, and not always by presence. `flash-storm` takes minutes, and has no test.
