# The comparison with Kamailio and coturn

**Problem.** The targets are ratios of CPU time to Kamailio and coturn. coturn alone measured between
7.8 and 17.0 µs per packet on machines of one kind, depending on the machine and the load cores, so
only alternating runs can be compared. [docs/performance.md](../../docs/performance.md) has the results.

"Idle" below is an otherwise idle 32-core AMD EPYC virtual machine. Profiles (`perf record -g`) are from
a shared one at a load average of 45-150, so only their shares mean anything.

## Where the servers run

Single runs of 4-5 s on idle machines.

| Layout | Resumes offered per second | Granted | µs per resume |
|---|---|---|---|
| Three replicas on one core | 12,000 | 100% | 82 |
| | 30,000 | 42% | 78 |
| | 50,000 | 38% | 54 |
| A core for each replica | 50,000 | 100% | 35 |
| | 90,000 | 100% | 26 |
| | 130,000 | 94% | 22 |

The first version put every server on one core. There the log's fixed cost takes most of the core, and
2,000 calls a second collapsed (33% succeeded). A core for each replica is how the directory is
deployed, and loads it as fully as Kamailio's worker. It also gives the better ratio, so the document
states both.

## Faults of the benchmark itself

| Symptom | Cause | Fix |
|---|---|---|
| The relay took 14 µs, a third of it in TCP system calls | Peers on a stalled machine had fallen back to TCP | The generator sends only UDP |
| The relay carried 1,386 packets a second | The closed loop lost its 200 packets at the start and never replaced them | Wait 2 s after connecting; replace a packet after 100 ms |
| 1,200 peers did not finish attaching | The generator was saturated in libsodium, apparently verifying presence records | One contact per account |
| With one load core the relay took 8.7 µs and coturn 7.8 | Encryption spaced out the packets, so the relay woke for each | Every generator sends in bursts: 7.0 and 8.8 µs (single runs, on two machines) |

## Relay: 7.1 µs, 1.3 times the roofline

The kernel has 93% of the profile: `sendmmsg` 78%, which on loopback includes the delivery, `recvmmsg`
10.5% and `epoll_wait` 3.3%. Cedarline's own code has 5.3%.

| Idea | Most that it can gain, from the profile | Decision |
|---|---|---|
| An epoll set of our own, without Asio's `epoll_ctl` for each wait | 0.8% of the relay, 0.9% of a supernode's call setup, 1.8% of a storm of 4,000 clients | Not built. This was the first guess at the largest gap, and wrong |
| Forbid fragmentation, so that the kernel draws no IP id | 3.7% | Built later, with a fallback for paths that have a small MTU |
| UDP segmentation offload | Nothing: it needs consecutive packets for one destination | Not built |

Reading a busy socket once a millisecond gave 9.1 and 8.3 µs, against 8.6, 10.1 and 9.3 without and coturn's
20.3, 17.2 and 15.3 (alternating runs of 3 s on four free cores of a busy machine). That is within the noise,
so the relay has gained no margin.

## The first call setup: 1,065 µs, 7.3 times the roofline

Datagrams per call, counted at the clients over 1,213 calls:

| Kind | To servers | From servers |
|---|---|---|
| Permit | 1.0 | 1.0 |
| Invite and its reply | 1.0 | 1.0 |
| Link messages: lookup, routed signal, reservations, releases, keepalives | 5.6 | 4.6 |
| State, probes and binds on the two relays | 19.1 | 19.1 |

Kamailio receives 6 and sends 7. The roofline of 146 µs is above the target of 87 µs, so no
implementation of this protocol meets the target. The two verified relays are what keeps a call alive
when a supernode dies; Kamailio's call sets up no relay.

| Part of the median run | µs | Cause |
|---|---|---|
| Supernodes | 538 | 21 µs per datagram, not 5.6. Each supernode sees only 4,000 a second, so batches are small and most datagrams pay for a wake-up. The kernel has 67% of the profile, libsodium 4%, and no function of Cedarline over 1.3% |
| etcd | 319 | Permits go through the log, whose cost is per entry and not per permit |
| Replicas | 208 | The same |

| `batch_interval_ms`, three runs each, alternating, idle | µs per call | p99 of a call | µs per resume | p99 of a resume |
|---|---|---|---|---|
| 15, the default | 1,156, 1,065, 1,006 | 72, 29, 58 ms | 25.4, 27.1, 22.9 | 133, 76, 85 ms |
| 50 | 806, 848, 739 | 63, 66, 60 ms | 24.7, 21.6, 21.2 | 215, 138, 130 ms |

By itself the longer interval saves 24% of a call and 15% of a resume. It reaches neither target and
delays every ring and sign-in, so the benchmark uses the default.

## The second call setup

call-setup.md records the protocol change. Clients now send servers 6.5-7.2 datagrams per call, keepalives
included, instead of 26.7. A supernode also answers a lookup for its own group itself.

The benchmark changed too. It had compared one saturated Kamailio worker with twelve supernodes that woke
for almost every datagram, and with a log whose fixed cost was spread over 2,000 calls a second. It is now a
closed loop on three supernodes, which needed a lookup limit that follows the uplink. **The gains of the
protocol and of the method were not measured apart.** These are runs of 4 s at a load average of 70-120, with
other work on the same cores:

| Socket read once a millisecond, by supernodes and replicas | Load cores | Calls per second | µs per call | Supernodes | Replicas | etcd |
|---|---|---|---|---|---|---|
| No | 15 | 5,977 | 367 | 185 | 114 | 67 |
| Yes | 15 | 7,822 | 214 | 103 | 73 | 39 |
| Yes | 20 | 9,994 | 228 | 119 | 74 | 35 |
| No | 20 | 9,557 | 250 | 144 | 71 | 35 |
| Yes, under `perf` | 20 | 8,779 | 301 | 145 | 101 | 55 |

These used a prototype of the rule, and only peers kept it. The target of 87 µs is missed. `sendmmsg` has 29%
of the profile, over a quarter of it in waking the receivers; etcd has 19%, libsodium 9% and RocksDB 5%.

With every server on one core, the replicas and etcd took about 60% of it at 1,000-2,000 calls a second, so
that layout was dropped. With 2,000 users on each supernode, presence was still loading when the calls began,
and retries made 19-22 datagrams per call; the generators now wait until their users are idle.

Left to try: permits from a leader lease instead of the log, and a flag in the session table for an empty
block list, which would save a permit's RocksDB read.

## Sign-ins at `b37f18a`

A resume takes 25.4 µs, 2.3 times its estimated roofline: 19.0 in the replicas and 6.4 in etcd. The
target is 18.5 µs. A password sign-in takes 165 µs, twice its roofline: 125 in the replicas and 39 in
etcd.

Under overload on one core, a request costs 14 µs on average, so 72,000 a second leave time to grant
only 5,000. `sendmmsg` and `recvmmsg` have 41% of that profile and libsodium 9%. Dropping requests
would raise the goodput, and break the promise of an answer within 5 s.

## Before and after the speed work

`087bbe6` and `042e402` ran alternately on one idle machine: three rounds each of the measurements of
`python3 -m bench`, with a process for each path. Figures are µs per operation; each ratio is of medians,
against the peer's runs in the same rounds.

| Path | `087bbe6` | `042e402` | Change of the median | Ratio to the peer, before and after |
|---|---|---|---|---|
| `resume` | 24.7, 26.5, 22.7 | 19.6, 17.1, 17.7 | -28% | 1.51, 2.15 |
| `password_sign_in` | 158, 167, 163 | 126, 122, 126 | -23% | 4.25, 6.08 |
| `call_setup` | 1,002, 945, 1,052 | 126, 120, 137 | -87% | 0.17, **1.31** |
| The same, by a caller that has just started | 10,190, 12,125, 11,464 | 3,267, 2,641, 3,016 | -74% | |
| `relay` | 7.37, 7.10, 7.29 | 7.25, 8.30, 6.89 | None | 1.96, 1.83 |
| Overload: share granted | 5.0%, 9.9%, 8.4% | 56%, 63%, 53% | | |

**Each commit ran its own benchmark, and the method changed between them**, so these are not the product's
gains alone:

- Calls went from an open loop of 2,000 a second (150 for callers that have just started) on twelve supernodes
  to a closed loop on three, which reached about 21,000 (550). That spreads the log's cost and the wake-ups over
  more calls. A relayed call still sends about as many datagrams as every call did before, and takes 371 µs. That
  suggests, as an estimate, a factor of about 3 from the protocol and 2.7 from the method and the other changes.
- The sign-in generator has 8 threads instead of 4 and reads its sockets on a timer, so the replicas no longer
  pay for waking it. Kamailio still pays for waking SIPp. Those wake-ups were at most 6% of the replicas' profile
  on three cores, which is most of the margin by which `resume` meets its target. Their share of the gain under
  overload was not measured.

| Median run, µs | Supernodes | Replicas | etcd | Left to the roofline | Left to the target |
|---|---|---|---|---|---|
| `resume` | | 18.1 to 15.6 | 6.5 to 2.1 | 7 | Met by 1.4; **the worst run misses by 0.6** |
| `password_sign_in` | | 124 to 111 | 40 to 15 | 66 | Met by 256 |
| `call_setup` | 533 to 78 | 184 to 37 | 285 to 11 | 80 | **43** |
| `relay` | 7.29 to 7.25 | | | 1.3 | Met by 1.05; the worst run is at the target |

The targets here follow from the peer's median. About two thirds of the sign-ins' gain is in etcd (log-cost.md).
A call's supernodes alone take nearly all of its target of 82 µs, so cheaper permits alone would hardly reach it.
In the second round coturn had its best run and the relay its worst, a ratio of **1.39**.

Refusals at the fixed rates vary between runs. `087bbe6` refused 8.8%, 8.0% and 0% of the resumes, and `042e402`
none. `042e402` refused 9.2% of the password sign-ins in one run, with its cores about half busy, and `087bbe6`
none. The cause was not investigated.

## What is left in a call

These runs model a third of the call benchmark on four cores of a busy machine: one replica, its etcd member and
one supernode share a core, at about 5,500 calls a second from 1,600 peers whose X25519 and signature checks are
skipped. The same binary took 140-180 µs per call, so small gains show only as shares of a profile.

The guesses were wake-ups, empty reads and allocation. `epoll_wait` and the sleeps had under 2% of the core, and the
allocator about 2%. Permits carry no signature. **Sending had 42% of the busy time**, about 12 µs a datagram: on
loopback it includes the delivery to a socket that is cold in the cache, and waking its reader.

| Change | Its own gain |
|---|---|
| No IP identification: `IP_PMTUDISC_DO`, and fragmentation only after `EMSGSIZE` | 4.6% of the relay's profile and 2% of a call's. The relay went from 9.92, 10.21, 11.58 to 9.55, 10.09, 10.22 µs |
| A busy socket leaves the epoll set and is read on a timer | The relay went on to 9.86, 9.54, 9.71 µs. No gain was measurable in a call |
| A permit reads no account from RocksDB | The replica went from 41.3, 47.9, 33.6 to 33.5, 36.5, 25.1 µs per call. The session row's `has_blocked_users` and the table of contact lists arrived together, and either suffices here; only the flag covers accounts that the table does not hold |
| No deadlock detection in Abseil's mutex, which Debian's build enables | At most 0.5% of the profile; not measurable in runs |
| Fewer states in a relayed call (call-setup.md), with three supernodes on the core | From 20.6 datagrams to 15.1, and from 361, 329, 365 to 306, 307, 304 µs of the supernodes' time |
| Rejected: reading a busy socket every 2 ms | The supernode went from 94, 97, 100 to 92, 93, 103 µs, and a call's p99 from 51-56 to 55-69 ms |

A sign-in does not read the account, so the row's flag needed a source. Reading it when the first permit is applied
would put a disk read on every replica's log thread. A field in the challenge would tell anyone whether a user has
blocked someone. So the flag is an input of the challenge's tag, and the replica tries both values.

### Before and after

`a8477fc` and `632612f` ran `make bench` alternately on one idle machine, three rounds each, with a process for
each path. The benchmark's code is the same in both. Figures are µs per operation.

| Path | `a8477fc` | `632612f` | Change of the median | Ratio to the peer, before and after (worst) |
|---|---|---|---|---|
| `resume` | 16.5, 15.9, 17.5 | 16.0, 16.3, 16.3 | None | 2.31 (2.15), 2.24 (2.16) |
| `password_sign_in` | 136, 125, 134 | 151, 121, 132 | None | 5.37 (5.18), 5.63 (4.81) |
| `call_setup` | 119, 129, 130 | 106, 117, 116 | -10% | 1.36 (1.35), **1.57 (1.50)** |
| The same, relayed | 426, 452, 397 | 226, 324, 249 | -42% | 0.41, 0.74 |
| The same, by a caller that has just started | 3,150, 3,230, 3,213 | 2,083, 2,378, 2,145 | -33% | |
| `relay` | 8.07, 8.76, 7.71 | 5.76, 6.21, 7.71 | -23% | 1.86 (1.56), 2.22 (1.78) |
| The bare echo loop | 5.77, 5.83, 5.97 | 5.03, 6.22, 6.82 | | |
| Overload: share granted | 54%, 69%, 64% | 68%, 61%, **36%** | None | |

- The worst `resume` run meets its target with both commits, so that is this machine's doing.
- The calls run in closed loops, so part of each gain is a higher rate. A caller that has just started
  sends 42 datagrams instead of 35, and its loop runs twice as fast.
- The relay gained more than the 5% measured on the busy machine.
- The last round was the slowest for the echo loop and for Kamailio's overload too. Whether that explains
  the 36% was not investigated.

| Median, µs | Supernodes | Replicas | etcd | Left to the roofline | Left to the target |
|---|---|---|---|---|---|
| `resume` | | 14.4 to 14.2 | 2.0 to 2.1 | 5 | Met by 1.9 |
| `password_sign_in` | | 118 to 117 | 16 to 16 | 72 | Met by 241 |
| `call_setup` | 79 to 76 | 38 to 29 | 12 to 12 | 69 | **25** |
| The same, relayed | 322 to 186 | 73 to 43 | 32 to 19 | 146 | |
| `relay` | 8.07 to 6.21 | | | 0 to 0.9 | Met by 2.4 |

By estimate, a direct call reaches the target only with two datagrams fewer. The callee would have to ring on
the invite and the permit alone, with the directory's clock instead of the caller's first packet as the proof
that the invite is fresh. That weakens the protection against replays, and was not built.

## `632612f` against `e705cea`

The commits ran `make bench BENCH_OPTIONS="--runs 1 --paths PATH"` for each path, alternately on one machine, three
rounds each. The benchmark's code is the same in both, and no change between them aimed at the cost of these paths.
No round was discarded or repeated. Figures are µs per operation.

| Path | `632612f` | `e705cea` | Change of the median | Ratio to the peer, before and after (worst) |
|---|---|---|---|---|
| `resume` | 16.0, 17.5, 16.0 | 17.8, 16.9, 19.4 | **+11%** | 2.33 (2.07), 2.26 (**1.86**) |
| Kamailio beside it | 37.3, 37.7, 36.3 | 36.2, 40.3, 45.4 | +8% | |
| `password_sign_in` | 123, 138, 121 | 123, 125, 154 | None | 5.78 (5.13), 5.81 (4.66) |
| Kamailio beside it | 712, 725, 707 | 725, 719, 857 | +2% | |
| `call_setup` | 113, 111, 110 | 115, 115, 153 | +4% | 1.58 (1.50), **1.63 (1.19)** |
| The same, relayed | 265, 265, 218 | 274, 271, 243 | +2% | 0.66, 0.69 |
| The same, by a caller that has just started | 2,565, 2,220, 2,142 | 2,087, 2,236, 2,470 | None | |
| Kamailio beside it | 175, 192, 169 | 182, 187, 215 | +7% | |
| `relay` | 6.63, 7.01, 6.38 | 7.04, 6.76, 6.56 | None | 2.27 (2.02), 2.16 (1.95) |
| coturn beside it | 15.6, 14.2, 15.0 | 13.7, 14.6, 21.3 | -3% | |
| The bare echo loop | 5.84, 5.68, 5.51 | 5.77, 5.65, 5.52 | None | |
| Overload: share granted | 69%, 71%, 59% | 60%, 71%, 61% | Within the old range | |
| Time that the virtual CPUs waited for the host, s | 5, 1, 1 | 1, 3, **143** | | |

- The host was contended in the last round, and Kamailio and coturn had their worst runs in it too. The worst
  ratio divides the peer's best round by that one. Within that round, `resume` has 2.34 and `call_setup` 1.41.
- Without that round, `resume` takes 16.9-17.8 µs against 16.0-17.5, and a direct call 115 against 110-113. Three
  runs neither show nor rule out a regression of a few percent.
- Both commits answered every overload request within 5 s. The worst p99 rose from 375 to 607 ms.

| Median of `e705cea`, µs | Supernodes | Replicas | etcd | Left to the roofline | Left to the target |
|---|---|---|---|---|---|
| `resume` | | 15.6 | 2.2 | 7 | Met by 2.3 |
| `password_sign_in` | | 111 | 14 | 66 | Met by 238 |
| `call_setup` | 76 | 28 | 12 | 71 | **21** |
| The same, relayed | 205 | 46 | 20 | 176 | |
| `relay` | 6.76 | | | 1.1 | Met by 2.3 |

## Both generators wake alike

`cedarline load` read its sockets on a 1 ms timer, so only Kamailio paid for waking its generator. It now waits on them.
Release 0.1 (0306744) was built with the same `load_worker.cpp`, and alternated with ce63b61 on one 32-core machine, with loads
of 5 s. The change's own cost was not isolated. The call generator had also stopped working: it waits until its users are idle,
and liveness pings kept them above that threshold. Pings are now left out of that count, but their CPU time still counts.

| µs per operation | Peer, beside 0.1 | 0.1 | Ratio (worst) | Peer, beside ce63b61 | ce63b61 | Ratio (worst) |
|---|---|---|---|---|---|---|
| `resume` | 38.7, 54.6, 56.1 | 19.0, 22.2, 23.8 | 2.46 (1.63) | 53.0, 58.7, 52.1 | 31.1, 24.1, 25.0 | 2.12 (1.68) |
| Direct call | 240, 217, 235 | 450, 156, 159 | 1.48 (0.48) | 250, 261, 225 | 762, 188, 168 | 1.33 (0.29) |
| Relayed call | | 780, 386, 391 | 0.60 (0.28) | | 545, 360, 472 | 0.53 (0.41) |
| `relay` | 18.1, 19.3, 16.0 | 9.88, 8.95, 7.22 | 2.02 (1.62) | 19.4, 20.7, 21.4 | 7.69, 10.5, 8.09 | 2.56 (1.84) |
| Cores waiting for the host, mean | | 1.3, 0.2, 0.1 | | | 1.4, 0.3, 0.05 | |

A starved host multiplies a call's cost: the closed loop slows, the log's fixed cost stays, and retransmissions raise 6.3
datagrams to 17.7. In the two quieter rounds, a resume costs 5-9% more than in 0.1 and a direct call 6-21% more, while Kamailio
itself moved by -7% to +20%. So a regression of under 10% is possible and not shown. Nothing was tuned. Supernodes take 59% of
a direct call's time and two thirds of a relayed one's, and alone exceed the relayed target: that needs fewer datagrams.

A second comparison, of 0.1 with d6bf721 on a quiet host, gave 109, 143 and 137 µs for a password sign-in against 141, 163 and 144,
with a p99 of 133-138 ms against 49-80. The likely cause is shorter batches, as the replica counts as saturated less often. At 72,000
resumes a second on one core, 0.1 answered 100%, 99.0% and 99.8%, and d6bf721 99.9%, 100% and 99.96%.
