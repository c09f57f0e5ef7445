# Fitting 300,000 clients on 32 cores

All figures are single runs on 8 of the 32 virtual cores of an AMD EPYC guest whose other cores were
saturated. "Cores" is the time that was neither idle nor withheld by the host. The *quarter* is

```sh
cedarline storm scenarios/patch-minute.toml --out out --set population.online=75000 \
  --set population.accounts=375000 --media-sample 0.12 --presence-sample 0.0167 --warm-up 175s \
  --pack-eligible --share-verifications --shards 24 --directory-cores 2
```

## Roofline

| Operation | Measured cost |
|---|---|
| Loopback `sendto` to a random one of 1,000, 105,000 and 420,000 sockets | 6.8, 8.0 and 10.2 µs |
| `recvmmsg` and `epoll_wait`, per datagram, in the quarter | 3.8 µs |
| ChaCha20-Poly1305 of 100 bytes | 0.8 µs |
| X25519; Ed25519 signature; its verification | 43, 23 and 62 µs |

A datagram's floor is therefore about 13 µs. The quarter sends 105,000 a second in its measured period,
a floor of 1.4 cores, and its shards take about 4.3. The profile of the difference is flat: the first
access to each socket, host and table, and the wake-ups.

The warm-up was the real limit. A first start took about 140 datagrams, 34 to 55 verifications and 14
X25519 operations: a floor of at least 4.5 ms, and 10 to 15 ms in fact, where an idle client takes 60 µs a
second. 300,000 of them in under 3 minutes would take over 20 cores before the running clients got any
(estimate).

## Cost of a shard

Separate runs differed by more than most changes, so one run of 18,000 clients (`contacts_mean` 5, no
sampled media) gave each variant 4 of its 24 shards. Each row includes those above it.

| Variant | Cores during the starts | Cores afterwards | Kept |
|---|---|---|---|
| 4 ms ticks | 0.321 | 0.165 | |
| 10 ms ticks | 0.284 | 0.105 | Yes |
| Huge pages | 0.272 | 0.098 | Yes; 2 MiB more for each shard |
| Reuse of the blocks last freed | 0.274 | 0.096 | Yes; within the noise here |
| Prefetching a host before its input | 0.266 | 0.094 | No; within the noise |
| 20 ms ticks | 0.241 | 0.075 | No; twice the shortest one-way delay |

So a wake-up costs about 100 µs, 1% of a core for each worker. Hence at most 96 shards instead of 330.
The new [event loop](../decisions/runtime.md) and the delay queue's batches are in every row; their own gain was not
isolated.

## Other changes

| Change | Its own gain |
|---|---|
| Workers are forked from a launcher | Loading the program took 37 ms: 22 core-seconds for 606 peer processes, which `cold-start` spends within 2 s. |
| The listening socket has the product's 1 MiB buffer, not the default 208 KB | The machine had been dropping 7,600 datagrams a second during `sharp-storm`; that run now drops none. |
| `--share-verifications` | 3.6 million verifications in the quarter, or 225 core-seconds at 62 µs. Off by default, because it hides a cost that real peers pay. |

## Saturation

| The quarter's warm-up | Result |
|---|---|
| Constant start rate, 160 s, 76 shards, every signature verified | Saturated at 30,000 clients; 40,000 of 56,000 attached. |
| Shared verifications, shaped start rate, 175 s, 24 shards, replicas at nice -10 | Saturated at 37,000, with 17,000 retransmissions a second; 62,000 of 68,000 attached. |
| All due timers run before the sockets are read again | 39,000 retransmissions a second. Equal shards got from 0.10 to 0.66 of a core, probably because the replicas' weight misled the kernel's load balancer. |
| Replicas on 2 cores of their own instead of a priority; starts until 25 s before the end | Shards got 0.21 to 0.32 of a core. Healthy to 52,000; then, as the pool passed 256 and the index regrouped, 328,000 datagrams a second, and a shard ran out of descriptors. |
| Packets first and hosts' timers last; lagging shards postpone first starts | Passed. Worst lag 609 ms in the warm-up and 87 ms after it; 4.8 to 5.8 cores in the measured period; 3.3 GiB. |

Equal treatment of timers and sockets was the wrong guess. A request is repeated about 30 ms after its
response was due, so lag that delays packets multiplies them. When only the hosts' timers are late, round
trips stay short and the retransmissions themselves wait. The checker still sees all of that lag.

A second run of the quarter, on later code, also wiped the leader's disk at 10 s. It passed with 24 ms of
lag in its measured period, at about 3.7 cores; the rest of the machine was less busy.

## Limits of the full size

`patch-morning` itself was started on the 8 cores and stopped after 25 s. The import of 1,500,000
accounts took under 20 s and left 2.5 GB on disk. The 96 shards opened their listening sockets, and took
743 MiB before most peers had started. A shard of the quarter, which has the same size, held up to 5,400
descriptors. Checking the quarter's 860,000 records took 2.3 s and 74 MiB.

## The full size

The quarter was a poor guide to the warm-up, because it quartered the load on replicas that stayed whole. With
`--warm-up 175s --directory-cores 5`, starts peak at 3,000 a second. Each replica's one front-end thread
saturated, and its profile was mostly RocksDB reads: a first start reads its list, which reads the account of
each contact. Admission then held the tier at about 650 sign-ins a second, with retry slots up to 3 minutes
away, and 128,690 clients were attached when the measured period began. That run was stopped. A simulation
shared the machine with it.

With `--warm-up 400s --directory-cores 6`, the replicas kept up with the peak of 1,200 a second, at 0.8 to 1.0
core each. So overload had cost nearly half of the goodput, as in [results-0.1.md](results-0.1.md#goodput-under-overload). A warm-up
under 3 minutes needs cheaper list reads, which came later ([contact-table.md](../decisions/contact-table.md)).

## 20,000 clients, with the default options

| Scenario | Before | After |
|---|---|---|
| `sharp-storm` | Saturated from the warm-up on; stopped | Passed, at 4.4 cores on average and 7.0 at the peak. The worst lag was 1.4 s. |
| `cold-start`, cut to 100 s | Not run | Invalid, with 13 s of lag: saturated for the 25 s in which 20,000 clients return. It needs more cores. |

"After" includes changes of the same period to presence, calls and the directory's log.

## What else failed

- **User and system time from `/proc/stat`** made 4 ms ticks look 40% cheaper than 10 ms. The states of
  those cores added up to only 85% of the time, probably because the workers were in step with the
  kernel's sampling. Idle time and `schedstat` are exact.
- **A faster packaged curve.** OpenSSL 3.0 took 41 µs for X25519 and 119 µs for a verification.
