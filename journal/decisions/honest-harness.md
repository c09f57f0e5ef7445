# A harness that tells peers nothing about their links

## The problem

Every storm ended with no failed call, but the harness configured each peer with its true uplink, and the
scenarios' round trips ended at 200 ms. `sharp-storm` at 5,000 clients with every uplink at 1,000 kbit/s,
on the same protocol, seeds 1 and 2:

| Peers are | Failed calls | Overload exits |
|---|---|---|
| told 1,000 kbit/s (the earlier harness) | 0 of 861 | 0 |
| left at the shipped 5,000 | 19.3% and 22.1% | 29 to 32 |

The checker had gaps too. It never judged frame loss, could not see a muted call go silent, and passed a
run without `[expect]` whatever happened to its calls.

## What else a peer is told

| Input | Decision |
|---|---|
| `supernode.capacity` | Kept. It is an owner's option, and nothing else would give the key an effect. Its default is the shipped one. |
| `mode = never` on ineligible hosts | Kept. It stands for owners who opt out. |
| An uptime history | Kept. It is a sample of the host's past, which a machine has on disk, and does not say that the host is flaky. |
| That the link came up, that cross traffic began | Not told. |

## Models

The rejected options were rejected by reasoning; none was built.

- **Cross traffic.** Lowering the link's rate is simpler, but two back-to-back packets would then reveal
  the free bandwidth, where a real FIFO reveals only its capacity. That would flatter an estimator. So packets
  leave at the full rate and the backlog drains more slowly. The owner's traffic never yields, unlike TCP.
- **Muted calls** were subtracted from their relay's rate, so past saturation the peer got 1 kbit/s and
  they lost nothing. They are now Poisson packets in the same buffer.
- **TCP** lost for good what the uplink dropped. It now retransmits in order, and the retransmission takes uplink time.
- **Liveness of a muted call.** Tracing heartbeats would be the system's opinion of itself. Full audio
  costs 20 times as many packets. A frame every 400 ms is what Opus sends in silence.
- **Frame loss.** Each frame carries its sending time, and the receiver records only the bad seconds, so
  a healthy history does not grow. Older histories give no sample, not a rate of 0.
- **`directory.rtt` on real replicas.** `tc netem` needs privileges, so a TCP proxy adds the delay. In
  `real-morning`, the median ring took 0.55 s in `storm` (1,500 clients, 120 s) and 0.58 s in `simulate`
  (3,000 clients).
- **Forced failures** are counted beside the metric, never removed from it. A caller sends audio once it
  learns of the answer, so two-way audio needs one round trip of the media path. That exceeds 1 s when every
  `link.rtt` is over 1 s, and for relayed calls when it is over 500 ms.

**A mistake.** On a busy machine, a probe could ring while the user's dial waited in the input queue, and
the peer then refused the dial. It had been estimated as negligible, yet it was one of the five failures
in the first two runs of `real-morning`, whose bound allows two a run. With every host probed and 60 calls
an hour, it caused 23 refusals in 3,439 calls. Leaving those calls out would have changed the metric, so the
agent rejects the probe first and the call is placed: 0 in 3,440. A dial that crosses another user's
ring still fails, and still counts.

## The protocol of commit 0306744 under this harness

`simulate`, seeds 1 and 2, by `tools/run_batch.py --batch scenarios/batches/real-networks.toml`. No run passed.

| 20,000 clients | `real-morning` | `pool-loss` | `sharp-storm`, 1,000 kbit/s |
|---|---|---|---|
| Calls | 5,593 | 3,433 | 3,519 |
| `call_failure_rate` | 0.036-0.11% | 9.27-9.55% | 43.4-43.5% |
| `time_to_callable_p99` | 6.0-6.4 s | 1.1-1.7 s | 8.7-12.1 s |
| `orphan_recovery_p99` | 1.8-1.9 s | 15.2-16 s | 36-54 s |
| `dropped_calls` | 0-3 | 9-17 | 8-14 |
| `audio_gap_p99` | 2.9-15.8 s | 12.9-14.8 s | 14.9-20.1 s |
| `audio_impaired_rate` | 0.33-0.58% | 6.4% | 7.5-8.2% |
| `presence_lag_max` | never shown | 52.5 s, never shown | never shown |
| `overload_exits` | 3-5 | 43-46 | 144-150 |

Delay forced none of those failures. In `real-morning`, the links forced 144 of 2,548 impaired seconds.

`scenarios/batches/links.toml` is `sharp-storm` at 5,000 clients, with about 880 calls a point:

| Uplink, kbit/s | 256 | 500 | 1,000 | 2,000 | 5,000 |
|---|---|---|---|---|---|
| Failed calls | 99.1-99.6% | 81.5-83.3% | 19.3-22.1% | 0 | 0 |

| Round trip, ms | 100 | 300 | 450 | 600 | 700 | 800 | 1,200 |
|---|---|---|---|---|---|---|---|
| Failed calls | 0 | 0 | 0.9-1.2% | 25.3-28.6% | 96.8-97.8% | 98.2-98.7% | 100% |
| Forced to fail | 0 | 0 | 0 | 20% | 24% | 24% | 96% |

![Failed calls against uplink and round trip](../images/links-sweep-before.png)

Of the first eight random storms at 1,000 clients, with every host watching presence, four broke
`presence_lag` or `call_continuity`.
