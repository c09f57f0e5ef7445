# The results of release 0.1

Every measurement of release 0.1 (commit 0306744), with the commit on which it ran. The text describes that
release: later ones have other protocols, and a harness that no longer tells peers their uplink.

## Storms

Real runs are on one virtual machine with 32 AMD EPYC cores, unless stated.

### `patch-morning`

30% of 300,000 clients restart in 20 minutes, and the directory's leader loses its disk.

```sh
cedarline simulate scenarios/patch-morning.toml --no-history --out out
```

| | Real sockets, 26332ec | Simulated, d34c1c2 | Expected |
|---|---|---|---|
| Failed calls | 0 of 60,797 | 0 of 60,742 | 0.1% |
| Dropped calls | 0 | 0 | 0 |
| Time to callable, median | 0.68 s | 0.58 s | |
| Time to callable, p99 and p99.9 | 1.10 s, 1.32 s | 0.95 s, 1.17 s | 2 s, 10 s |
| Orphan recovery, p99 | 0.97 s | 0.89 s | 5 s |
| Audio gap, p99 | 0.42 s | 0.43 s | 0.5 s |
| Presence lag, p99 and worst | 17.6 s, 28.3 s | 17.4 s, 29.8 s | 35 s, 60 s |
| Directory amplification | 0.997 | 0.997 | 1.3 |
| Supernodes at the start and at the least | 1,561, 1,474 | 1,610, 1,463 | |
| Supernode control traffic, mean and peak | 141, 482 kbit/s | 138, 472 kbit/s | |
| Idle client | 0.23 kbit/s | 0.22 kbit/s | |

Media was sampled in 12% of the calls. The simulation took 4,900 s of CPU time and 4.0 GiB.
[A later section](#load-speed-and-memory-by-population) has the other populations, up to 8 million.

Each column is one run, which kept all seven promises. The real run was
`cedarline storm scenarios/patch-morning.toml --warm-up 400s --pack-eligible --share-verifications --directory-cores 6`.
It averaged 15 cores and took at most 18.5 GiB of summed resident memory, and the harness lagged by at most
0.14 s. Its eligible peers shared processes, and the machine verified each signature once for all peers.
**Its warm-up took 400 s, against a goal of 180 s.**

### The scenarios of 20,000 clients

```sh
cedarline storm scenarios/NAME.toml --seed N --out out
```

Each of these 15 runs met its `[expect]`, with no violation of a promise that is judged in it. They are from
commit 0864a7a, except `sharp-storm` (0077c7f) and the last seed of `cold-start` (da6ff93). A run averages
4 cores, but give it about 24 for its peak: runs that shared them were [invalid](storm-cpu.md).

| Scenario | Seeds | Failed calls | Time to callable, p99 | Dropped calls | Amplification | Worst presence lag | Clients per supernode |
|---|---|---|---|---|---|---|---|
| `sharp-storm` | 2-4 | 0 of 5,205 | 1.13-1.21 s | 0 | 1.01-1.02 | 29-35 s | 192-194 |
| `cascade` | 6-8 | 0 of 1,921 | 1.23-1.27 s | 0 | 1.29-1.35 | 38-39 s | 188-192 |
| `flaky-pool` | 5-7 | 0 of 4,187 | 1.07-1.12 s | 0 | 1.02-1.03 | 33-41 s | 193-195 |
| `cold-start` | 3-5 | 24 of 1,825 | 12.9-14.3 s | 0 | 1.76-1.83 | 41-46 s | 171-177 |
| `retry-flood` | 4-6 | 308 of 1,562 | 82.6-84.6 s | 0 | 4.19-4.22 | 25-34 s | 187-189 |

The latest run of each scenario, with its own seed, had only 8 cores and used `--share-verifications`:

| Scenario | Commit | Verdict | Failed calls | Time to callable, p99 | Dropped calls |
|---|---|---|---|---|---|
| `sharp-storm` | d34c1c2 | Pass | 1 of 1,717 | 1.10 s | 0 |
| `flaky-pool` | d34c1c2 | Pass | 0 of 1,322 | 1.07 s | 0 |
| `baseline` (5,000 clients) | d34c1c2 | Pass | 0 of 822 | 1.24 s | 0 |
| `cascade`, with `--pack-eligible` | 5d0f10b | Pass | 0 of 655 | 1.09 s | 0 |
| `retry-flood`, with `--pack-eligible` | 5d0f10b | Pass | 124 of 515 | 85.8 s | 0 |
| `directory-outage` (3,000) | 5d0f10b | Pass | 229 of 967 | 8.6 s | 0 |
| `faults` (5,000) | 5d0f10b | Pass | 54 of 4,073 | 2.7 s | 0 |
| `cold-start` | d34c1c2 | **Invalid**: the harness lagged by 7.9 s | 28 of 609 | 21.8 s | 0 |

Without `--pack-eligible`, 8 cores were also too few for `cascade` and `retry-flood`: the harness lagged by 2.6 and 1.7 s,
some dials were answered after 5 s, and both runs were invalid.

### The negative control

`policy.preset = "naive"` turns off every switch of `src/base/policy.hpp`. The next four sections compare
it with the default. Those figures are from `cedarline simulate` at commit d34c1c2, in virtual time, so they do
not depend on the hardware. A range is over the seeds. No run violated a safety promise.
[batches.md](../../docs/batches.md) describes the tool.

### The three failures

20,000 clients and three seeds; the plots show the first.

```sh
tools/run_batch.py --batch scenarios/batches/failures.toml --out out --images journal/images
```

| Scenario | Policy | Failed calls | Time to callable, p99 | Dropped calls | Amplification | Overload exits | Failed promotions | Recovery time |
|---|---|---|---|---|---|---|---|---|
| `cascade` | naive | 91-93% | never | 255-297 | 54-55 | 346-354 | 100% | never |
| | default | 0 of 1,964 | 1.0 s | 0 | 1.17-1.28 | 0 | 0 | under 1 s |
| `flaky-pool` | naive | 1.9-2.6% | 2.6-2.7 s | 379-402 | 5.5-5.9 | 0 | 36-39% | 8-30 s |
| | default | 0 of 4,152 | 0.9 s | 0 | 1.01-1.02 | 0 | 0 | under 1 s |
| `retry-flood` | naive | 84-85% | never | 147-182 | 79-86 | 0 | 0 | never |
| | default | 15-22% | 83 s | 0 | 4.2-4.3 | 0 | 0 | 61-62 s |
| `cascade` without its storm | naive | 0 | 2.8-3.1 s | 0-19 | 1.0-3.5 | 0 | no sample | |

**Cascade.** Orphans and returning clients push the surviving naive supernodes over capacity. They
quit, and so does each replacement within seconds. By default a full supernode refuses newcomers, and
promotion makes room.

![cascade](../images/cascade-timeline.png)

**Promotion churn.** The naive election promotes peers that crash within minutes. Each crash sends
their clients to the directory, in waves that continue after the last victim's return at 370 s.

![flaky-pool](../images/flaky-pool-timeline.png)

**Retry synchronization.** Naive clients retry together every 5.5 s, and the directory serves requests
that they have already abandoned. It never catches up, so writes cannot be read back and the checker
calls these runs invalid. By default, calls fail during the 30 s outage and until the returning
clients are admitted, which takes 83 s against a floor of about 82 s.

![retry-flood](../images/retry-flood-timeline.png)

### Recovery from a collapse

`scenarios/naive-to-default.toml` collapses as `cascade` does, and switches every node to the default
at 130 s. On each of three seeds, calls stop failing within 15 s.

![naive-to-default](../images/naive-to-default-timeline.png)

### What each defence gains

```sh
tools/run_batch.py --batch scenarios/batches/ablation.toml --out out
```

The population is reduced to 5,000, with 6,300 to 8,000 calls per cell over two or three seeds. Rows
marked † have 4,000 clients, one seed and 1,700 to 5,300 calls.

| Defence | Scenario | Metric | Default | Default without it | Naive with it | Naive |
|---|---|---|---|---|---|---|
| `refuse_when_full` | `cascade` | Failed calls | 0 | 68-69% | 2.2-2.4% | 91-93% |
| `booked_retries` | `retry-flood` | Failed calls | 20% | 54-55% | 36-46% | 78-86% |
| | | Amplification | 4.2-4.4 | 14 | 11-12 | 78-97 |
| `jittered_backoff` | `retry-flood` | Failed calls | 20% | 19-21% | 80-83% | 78-86% |
| | | Amplification | 4.2-4.4 | 5.8-6.1 | 26-28 | 78-97 |
| `ticket_reattach` | `sharp-storm` | Failed calls | 0 | 0.4-0.9% | 1.8-2.0% | 2.5-3.8% |
| | | Dropped calls | 0 | 51-73 | 1-5 | 23-39 |
| `standby_count` | `sharp-storm` | Failed calls | 0 | 0.6-0.7% | 0.7-1.4% | 2.5-3.8% |
| | | Orphan recovery, p99 | 0.9-1.2 s | 10-16 s | 1.1-5.5 s | 16-17 s |
| `location_hints` | `sharp-storm` | Failed calls | 0 | 0-0.09% | 1.5-2.4% | 2.5-3.8% |
| | | Time to callable, p99 | 0.8-1.0 s | 3.0-7.2 s | 1.4-2.5 s | 3.7-12 s |
| `dual_relays` | `sharp-storm` | Dropped calls | 0 | 1-6 | 27-57 | 23-39 |
| | | Audio gap, p99 | 0.4 s | 14-20 s | 0.3-0.4 s | 6.7-13 s |
| `forwarding_checks` † | `sharp-storm`, 30% silent droppers | Failed calls | 0 | 3.3% | 6.4% | 51% |
| | | Time to callable, p99 | 4.1 s | never | 26 s | never |
| `history_election` † | `flaky-pool` | Failed calls | 0 | 0 | 1.3% | 2.8% |
| | | Failed promotions | 0 | 50% | 9% | 58% |
| `draining` † | `sharp-storm`, graceful | Failed calls | 0 | 0 | 0.35% | 4.2% |

`jittered_backoff` lowers the directory's load but saves no calls.
`history_election` and `draining` save calls only when the other defences are off.

### Restart fraction against window

```sh
tools/run_batch.py --batch scenarios/batches/sweep.toml --out out --images journal/images
```

10,000 clients, one seed, 4,400 to 36,000 calls per cell, and 10-15 s of downtime. The directory admits
2.5% of the clients a second, as a tier of 200,000 sign-ins/s does with 8M online.

![Restart fraction against window](../images/restart-sweep-heat-map.png)

- Calls fail where clients return faster than the directory admits them: with 30% in 1 s, 50% in 10 s or
  less, and 100% in one minute or less. None failed in any other cell.
- Every cell recovers by itself, within 36 s of the last victim's return, with no relapse and no
  overload exit.
- The worst presence lag is 52 s, with 100% in one minute.

## Load, speed and memory by population

```sh
tools/run_batch.py --batch scenarios/batches/scale.toml --jobs 1 --out out --images journal/images \
  --skip 8M
cedarline simulate scenarios/patch-morning.toml --no-history --out out --warm-up 400s \
  --set population.online=8000000 --set population.accounts=40000000 \
  --set directory.threads=8 --set directory.sign_in_capacity=40000
```

Each row is one simulation of the whole of `patch-morning`, at commit d34c1c2, on an AMD EPYC virtual machine with
8 cores, or 32 for 8 million. Bold figures miss their goal.

| Online | Failed calls | Time to callable, p99 | Worst presence lag | Supernode control kbit/s: mean, peak | Supernode heap, max | Directory datagrams/s | Wall and CPU time | Peak memory |
|---|---|---|---|---|---|---|---|---|
| 20,000 | 0 of 4,084 | 0.89 s | 24 s | 108, 449 | 3.0 MiB | 83 | 2 min, 451 s | 0.4 GiB |
| 60,000 | 0 of 12,218 | 0.96 s | 26 s | 109, 402 | 3.7 MiB | 244 | 3 min, 1,039 s | 1.0 GiB |
| [300,000](#patch-morning) | 0 of 60,742 | 0.95 s | 30 s | 138, 472 | 4.9 MiB | 1,214 | 13 min, 4,921 s | 4.0 GiB |
| 1,000,000 | 0 of 202,670 | 0.93 s | 31 s | 172, **736** | 6.5 MiB | 3,878 | 53 min, 23,290 s | 13.1 GiB |
| 8,000,000 | 2 of 1,624,634 | 0.93 s | **never** | 311, **2,615** | 11.0 MiB | 30,500 | **160 min**, 273,200 s | **115 GiB** |
| Goal | 0.1% | 2 s | 60 s | 500 | 64 MiB | | 60 min | 100 GiB |

An idle client sent 0.22 to 0.23 kbit/s at every size, and no call was dropped.

![Load against population, simulated](../images/scale-curves.png)

**At 8 million the verdict is a failure: `presence_lag` is broken** in 15 of 48,405 samples, although its p99 is 20 s.
[The cause is unknown](../decisions/simulator.md#the-run-of-8-million). The other six promises and 12 expectations held,
with 42,042 supernodes at the start and at least 39,355. The smaller runs passed.

`cold-start` has not been run at 8 million. At 1 million, with `directory.threads=8` and a `sign_in_capacity` of 25,000,
it passed: 95% were callable within 32 s, and 9.3% of the calls failed. Presence, which it does not judge, lagged by up to 76 s.
The model's CPU time falls linearly with `directory.threads`, which a real replica's does not, so set
`sign_in_capacity` to a [measured rate](../../docs/directory-performance.md). At 8 million, that scenario's
`time_to_callable_p95` of 60 s needs over 127,000 sign-ins a second.

## Many machines

All machines were AMD EPYC virtual machines with 4 GiB per core, Linux 7.3 (a few 6.18), ext4 and an MTU of 1,500.
Their network, with a round trip of 2 ms, is a tunnel that uses their own cores, and their speed
varies by up to a factor of 2. A power loss kills all processes and drops unsynced writes, but tears
no 4 KiB block, and an fsync takes under 1 ms.

### Five replicas under faults

Commit 4f0add5. Five replicas had a two-core machine each. Two single-core machines ran
`cedarline swarm scenarios/external-faults.toml --warm-up 25s`, and a third ran:

```sh
cedarline load --network tier/network.toml --accounts 100000 --users 20000 \
    --concurrent-scenario scenarios/external-faults.toml --writes 500 --sign-ins 200 \
    --permits 100 --list-reads 50 --seconds 700 --interval-seconds 0.25
```

The *outage* is `write_gap_max_ms`: the longest time in which that client got no write acknowledged.
The *slowest request* is a write or permit, with its retransmissions. The *return* runs from the end
of the fault until the replica serves. Partitions lasted 4 s, and clients still reached a replica in
a one-way partition.

| Fault | Trials | Outage: median, worst | Slowest request | Slowest return |
|---|---|---|---|---|
| Leader loses power | 9 | 0.35 s, 0.39 s | 0.53 s | 1.9 s |
| Leader's machine is destroyed, and replaced with an empty disk | 1 | 0.35 s | 0.45 s | 4.3 s |
| Leader is cut off from all | 6 | 0.39 s, 0.49 s | 0.56 s | 1.4 s |
| Leader cannot send | 6 | 0.35 s, 0.54 s | 0.64 s | 2.9 s |
| Leader cannot receive | 12 | 0.57 s, **0.82 s** | **0.94 s** | 1.1 s |
| Leader and a follower cannot send, or cannot receive | 2 | 0.47 s, 0.60 s | 0.74 s | 3.2 s |
| Leader and a follower lose power; once the follower is wiped and loses power again in its download | 2 | 0.43 s, 0.52 s | 0.85 s | 4.4 s |
| Follower loses power, cannot send or cannot receive | 4 | 0.02 s, 0.30 s | 0.59 s | 3.9 s |
| All lose power for 1.6 s | 5 | 2.6 s, 3.2 s | 3.9 s | 2.1 s |
| All lose power 25 times in 44 s, mostly during recovery | 1 | 11.6 s | timed out | 1.3 s |

`load` got 332,440 writes acknowledged and no wrong answer, during the run or in its read-back. `check`
read back all 7,351 writes of the scenario and found no violation of the four safety promises, though
each client machine also lost power once. No call failed in the first 8 minutes, which held the faults
of a minority; 129 of 1,609 failed afterwards, from the loss of the second client machine and with all
replicas down.

A 200 s repeat at 18da4c5 lost none of 120,885 acknowledged writes. Over 11 losses of the leader, the
worst outage was 0.70 s and the slowest request 0.83 s; a power loss of all replicas cost up to 4.2 s.

### The storm on 100 machines

Commit 0864a7a, checked at 26332ec. One run on single-core machines: three replicas, and 97 machines
with 300 clients each. Media and probes were sampled at the rates of the full population.

```sh
cedarline swarm scenarios/patch-morning.toml --set population.online=29100 \
    --set population.accounts=145500 --media-sample 0.12 --probe-sample 0.1 \
    --presence-sample 0.05 --warm-up 160s --host-count 100 ...
cedarline check out/host-* --faults faults.toml --clock-error 150ms
```

On top of the scenario, five machines had no power from 569 s to 644 s, and ten were cut off from
614 s to 676 s. All seven promises held, and the worst lag of the harness was 0.9 s. **The run missed
two expectations.** `simulate` ran the same scenario without those two faults.

| | 100 machines | Simulated | Expected |
|---|---|---|---|
| Failed calls | 0 of 5,928 | 0 of 5,991 | 0.1% |
| Dropped calls | 0 | 0 | 0 |
| Time to callable, median | 0.67 s | 0.61 s | |
| Time to callable, p99 and p99.9 | **2.14 s**, 2.72 s | 0.99 s, 1.16 s | 2 s, 10 s |
| Orphan recovery, p99 | 1.23 s | 0.94 s | 5 s |
| Audio gap, p99 | **0.51 s** | 0.32 s | 0.5 s |
| Presence lag, p99 and worst | 13.4 s, 24.9 s | 12.5 s, 17.9 s | 35 s, 60 s |
| Supernode control traffic, mean and peak | 121, 2,478 kbit/s | 108, 411 kbit/s | |
| Directory amplification | 1.005 | 0.998 | 1.3 |
| Supernodes at the start, and their mean load | 151, 193 | 157, 192 | |

The slowest 1% of starts were password sign-ins at the return of the power: about 1,500 at once, while
one of the three single-core replicas was wiped. The audio gap is the longest of 12 samples, and began
with the partition. A client machine's history took 58 to 95 KiB, with a median of 65 KiB, against a
goal of about 50.

### `patch-morning` on 400 machines

Commit da5bd40. One run of the unchanged scenario, on **400 machines and not the goal's 1,000**: three
four-core replicas, and 397 single-core machines with about 755 clients each. Eligible peers were their own
processes, every peer verified its own signatures, and media was sampled in 12% of the calls.

```sh
cedarline prepare-swarm --dir prepared --dedicated-replicas --hosts ...
cedarline swarm scenarios/patch-morning.toml --warm-up 240s --host-count 400 ...
cedarline check out/host-*
```

**The run is invalid, and it missed six of its 13 expectations.** One client machine was lost with its
history after the measured period, and 38 lagged by over 3 s, the worst by 44.5 s. The hypervisor withheld a
median of 30% of those machines' time, against 2% on the half that never lagged by over 250 ms.

| | 400 machines | [Simulated](#patch-morning), d34c1c2 | Expected |
|---|---|---|---|
| Failed calls | **498 of 60,486 (0.82%)** | 0 of 60,742 | 0.1% |
| The same in the worst window and NAT class | **3.9%**, **1.06%** | 0, 0 | 1%, 1% |
| Dropped calls | **18** | 0 | 0 |
| Time to callable, median | 0.70 s | 0.58 s | |
| Time to callable, p99 and p99.9 | 1.61 s, 7.04 s | 0.95 s, 1.17 s | 2 s, 10 s |
| Orphan recovery, p99 | 1.50 s | 0.89 s | 5 s |
| Audio gap, p99 | **11.8 s** | 0.43 s | 0.5 s |
| Presence lag, p99 and worst | 18.6 s, **1,662 s** | 17.4 s, 29.8 s | 35 s, 60 s |
| Directory amplification | 1.004 | 0.997 | 1.3 |
| Supernodes at the start and at the least | 1,566, 1,474 | 1,610, 1,463 | |
| Supernode control traffic, mean and peak | 153, 879 kbit/s | 138, 472 kbit/s | |

The simulation is within 20% on the median time to callable, the amplification and the pool, but not on the
tail of the time to callable.

`durability` (14,371 writes) held. `single_session` had no violation, but a missing history weakens that check. The
[journal](many-machines.md#the-run-on-400-machines) attributes the rest as follows:

| Cause | Effect |
|---|---|
| The missing history | All 77 violations of `presence_lag`, and 7 replaced sessions that could not be ordered. For users with no device on that machine, the worst presence lag was 56.9 s. |
| Machines short of CPU | 52 late sign-in replies and 121 late dial replies, which violate `sign_in_deadline` and `no_stale_ring`. Every failed or dropped call had its caller or callee on a machine that lagged at the time. None of the other 51,160 calls failed, although 7,880 of them had a lagging primary supernode or relay. |

A valid run at this size needs machines that get their whole core: the median client machine used about
28% of it. Importing 1.5M accounts takes the replicas 30 s, and downloading them 10 to 42 s, which
`--start-at` must allow for. A client machine's history took 147 to 247 KiB. `check` merged the 10.8 million
records in 8 s and 444 MiB.

## Safety promises

None of these runs violated a safety promise. The columns count the cases checked.
[Many machines](#many-machines) has the runs with real power loss and partitions.

| Run | `durability` | `sign_in_deadline` | `single_session` | `no_stale_ring` |
|---|---|---|---|---|
| `faults.toml` on real processes, seeds 7 to 11 | 114,222 | 45,133 | 200,293 | 26,800 |
| [The audit](audit.md), seeds 1 and 5 | 98,737 | 1,597 | 30,541 | 460 |
| 10,000 simulated fault schedules, each of 120 clients and 60 s | 1,307,382 | 2,155,911 | 5,382,422 | 1,614,049 |

```sh
cedarline storm scenarios/faults.toml --seed N --out out
tools/run_audit.py --out out                 # and with --seed 5 --replicas 5
cedarline simulate scenarios/random-faults.toml --random-faults 10000 --out out --set duration=60s \
    --set population.online=120 --set population.accounts=600 --set population.eligible_fraction=0.1
```

The first ran at commit 21b550c, each seed on an 8-core AMD EPYC virtual machine; `call_setup_success`
was 99.7% to 100%. The audit ran at 00e13da, on the same kind of machine. The
schedules ran at 1033fee and took 70 CPU-minutes; 300 were repeated at 9438159.

## CPU time beside Kamailio and coturn

`make bench` ran these. Its sign-in load read its sockets on a timer, so only Kamailio paid for waking its generator.
With three cores, such wake-ups were at most 6% of the replicas' profile.

Commit `e705cea`, Kamailio 5.6.3 and coturn 4.6.1, on an otherwise idle 32-core AMD EPYC virtual machine,
over loopback. The figures are server CPU time per successful operation, in µs, in three runs of 8 s.
The worst ratio is the peer's best run over Cedarline's worst. Ratios below the target are bold.

| Path | Peer | Cedarline | Ratio of medians | Worst ratio | Target |
|---|---|---|---|---|---|
| `resume` | 36.2, 40.3, 45.4 | 17.8, 16.9, 19.4 | 2.26 | **1.86** | 2: **missed at worst** |
| `password_sign_in` | 725, 719, 857 | 123, 125, 154 | 5.81 | 4.66 | 2 |
| `call_setup` | 182, 187, 215 | 115, 115, 153 | **1.63** | **1.19** | 2: **missed** |
| `relay` | 13.7, 14.6, 21.3 | 7.04, 6.76, 6.56 | 2.16 | 1.95 | 1.6 |

In the third round the virtual CPUs waited 143 s for their host, against at most 4 s in the others. Both
systems had their worst sign-ins and direct calls in it.

| Path | Peer: per second, worst p99 | Cedarline: offered per second, worst p99 | Succeeded, worst run |
|---|---|---|---|
| `resume` | 21,900-27,600, 12 ms | 110,000, 354 ms | 99.8% |
| `password_sign_in` | 1,170-1,390, 33 ms | 14,000, 140 ms | 100% |
| `call_setup` | 4,650-5,490, 8 ms | 13,600-21,200, 140 ms | 100% |
| `relay` | 46,900-72,900, 11 ms | 134,900-146,200, 3 ms | 100% |

**The ratios depend on the machine.** The replicated log's cost hardly depends on the rate, so the
directory is efficient only when it is busy. With fewer than 8 cores, all servers share one, and the
rates and ratios are lower: one run of 4 s under `taskset -c 0,1` gave 0.38 for `resume`, on an earlier
version that had 1.46 on 32 cores. Kamailio's overload figure is not valid there, because SIPp has a
single core.

### Call setup

The `call_setup` row above is Cedarline's cheapest call: a direct one, with no retransmission. **A relayed call
costs 1.4 times Kamailio's.** [Method](../../docs/performance.md#method) describes the systems. Every Cedarline call succeeded.

| System | µs per call | Median run: supernodes, replicas, etcd | Calls per second | Worst p99 | Datagrams to servers per call |
|---|---|---|---|---|---|
| `peer` | 182, 187, 215 | | 4,650-5,490 | 8 ms | |
| `peer_all_cores` | 265, 289, 311 | | 7,670-9,350 | 16 ms | |
| `cedarline` | 115, 115, 153 | 76, 28, 12 | 13,600-21,200 | 140 ms | 6.1-6.4 |
| `cedarline_relayed` | 274, 271, 243 | 205, 46, 20 | 10,850-11,310 | 167 ms | 15.5-16.0 |
| `cedarline_cold` | 2,087, 2,236, 2,470 | 1,763, 292, 181 | 1,036-1,054 | 107 ms | 41.4-41.7 |

Against Kamailio on the same three cores, the direct call's ratio is 2.52, and 1.74 at worst. Those cores were
79-82% busy with Kamailio and 69-81% with Cedarline. The target is judged against Kamailio's cheaper layout.

### Overload

| 72,000 sign-ins/s offered to one core | Answered within 5 s | Granted, of about 576,000 | Worst p99 |
|---|---|---|---|
| Kamailio, with 5 s more to drain | 41%, 41%, 41% | 61%, 60%, 61% | 11.5 s |
| Cedarline, all three replicas and etcd | 100%, 100%, 100% | 60%, 71%, 61% | 607 ms |

Cedarline's other answers are refusals with a booked retry slot. This load does not obey the slots.
[A later section](#goodput-under-overload) has the goodput with real clients.

### A storm, against the baseline commit

```sh
cedarline storm scenarios/sharp-storm.toml --seed 2 --warm-up 99s --out out
```

The two commits ran alternately on the same kind of machine, three times each, with 20,000 clients on real
sockets. Each cell is the median, with the worst run in parentheses. All six runs passed, with no violation of a
promise and no dropped call.

| Figure | Baseline, `9caa87c` | `e705cea` |
|---|---|---|
| Failed calls, of about 1,720 | 0 (0) | 0 (**4**) |
| Time to callable, median | 0.73 s (0.74) | 0.63 s (**0.82**) |
| Time to callable, p99 | 1.25 s (1.29) | 0.99 s (**1.73**) |
| Ring latency, p99 | 1.00 s (1.00) | 0.91 s (**1.56**) |
| Supernode control traffic, mean | 311 kbit/s (323) | 282 kbit/s (300) |
| Supernode control traffic, peak | 1,361 kbit/s (1,385) | **1,872** kbit/s (**2,142**) |
| User and system CPU time, harness included | 1,801 s (1,861) | 1,111 s (1,354) |

Bold figures are worse than the baseline's. The failed calls and the worst latencies are from one run, in which
the virtual CPUs waited 2,367 s for their host, against at most 45 s in the other five. The peak of the control
traffic is higher in every run. [The journal](baseline.md) lists each run and the changes to the harness.

### Rooflines

A bare `recvmmsg` and `sendmmsg` loop receives and sends a datagram in 5.77, 5.65 and 5.52 µs (`roofline`
in the same runs). The others are computed from that median. X25519 in libsodium 1.0.18 has measured 43
and 68 µs on this kind of machine; the roofline uses the lower figure.

| Path | Unavoidable work in this protocol | Roofline | Measured median | Times the roofline |
|---|---|---|---|---|
| `resume` | One datagram in and out; an estimated 5 µs of symmetric cryptography and a share of a batch's signature | 11 µs | 17.8 µs | 1.7 |
| `password_sign_in` | Two datagrams in and out, one X25519, and the same cryptography | 59 µs | 125 µs | 2.1 |
| `call_setup` | Five datagrams in and out of supernodes (lookup, invite, reply, first packet, ring) and one of the directory; an estimated 10 µs of symmetric cryptography | 44 µs | 115 µs | 2.6 |
| The same, relayed | 15 datagrams in and out, and the same cryptography | 95 µs | 271 µs | 2.9 |
| `relay` | One datagram in and out | 5.65 µs | 6.76 µs | 1.2 |

A call's datagram costs a supernode 15 µs, about 70% of it in the kernel: the core is shared with a replica and etcd,
and a send on loopback also delivers to one of 4,800 sockets. The rooflines omit the log's fixed cost.

## The directory

Figures without their own hardware are from 6-8 virtual cores of a 32-core AMD EPYC guest at 2.6 GHz,
with ext4 on virtio. The replicas, their etcd members and the [load generator](../../docs/directory-load.md) shared
those cores and one disk, over loopback. Other jobs used the rest of the machine and the same disk, at a
load average of 40-160. Their commands follow `tools/measure_directory.py --work-directory DIR`.

### Tier throughput

Nine machines of 8 AMD EPYC virtual cores, commit d34c1c2: five replicas with `threads = 4`, and four
generators. The network was a user-space tunnel with a 2 ms round trip and an MTU of 60,000, which uses the
machines' own cores; speeds vary between machines and runs. There were 40M accounts, with lists reduced to a mean
of 5. Each generator ran:

```sh
cedarline load --network network.toml --accounts 40000000 --users 2000000 --instances 4 --instance I \
  --threads 6 --sign-ins 50000 --seconds 40 --wait-for-start
```

| Run of 200,000 resumes a second by 8M users | Granted | Unanswered or wrong | p50 and p99, worst generator | Cores that a replica's host withheld, at most |
|---|---|---|---|---|
| 1 | 100% | 0 | 34 ms, 74 ms | 0.8 |
| 2 | 100% | 0 | 39 ms, 77 ms | 0.6 |
| 3 | **99.89%** | 0 | 44 ms, **245 ms** | 2.5 |

**The third run missed the p99 bound of 100 ms.** The replica whose host withheld 2.5 cores
[lagged behind the log](directory-latency.md#on-nine-machines), and made all 9,131 refusals. Each run directly
followed 8M password sign-ins, and the first also the import. A replica's machine used 2.9 to 3.9 cores, the tunnel
included. A replica took 4.0 GiB of memory and its etcd 0.9; its data ended at 7.2 GiB. The read-backs found no wrong session.

### Production size

```sh
--accounts 40000000 --replica-cores 0-9 --load-cores 10-13 --set threads=3 --set batch_interval_ms=10 \
  --users 8000000 --threads 4 --sign-ins 40000 --password-share 0.05 --writes 250 --permits 1200 \
  --seconds 1800 --interval-seconds 10 --kill-leader-at 1200 --wipe-at 1320
```

One run, on commit da5bd40. The three replicas shared ten cores and one disk, and other jobs kept the
machine's other cores busy.

| Figure | Value | Target |
|---|---|---|
| Import of 40M accounts with 1,998M contacts, their generation included | 220 s, 2.7 GiB of memory | 30 min |
| Resident memory of a replica and its etcd, without the page cache | At most 4.6 GiB | 16 GiB |
| Store | 18.4 GiB after the import; at most 20.6 GiB | |
| 72.0M sign-ins, the faults included: p50, p99, p99.9, worst | 13 ms, 31 ms, 270 ms, 2.1 s | p99 under 50 ms |
| Refused, unanswered within 5 s or wrong, of 74.6M operations | 0 | 0 unanswered |
| Longest time with no write acknowledged | 0.46 s | |
| Killed leader serving again | 5 s | |
| Wiped replica serving again | 146 s | 10 min |
| etcd's database | 4 MiB in steady state; at most 255 MiB while a replica was rebuilt; 5 MiB at the end | Bounded |
| etcd's files | At most 322 MiB before the wipe, and 501 MiB after it | |
| Losses among the 8M sessions and 371,682 lists read back | 0 | 0 |

| Seconds | Conditions | Sign-in p99 of each 10 s: median, worst | Intervals under 50 ms |
|---|---|---|---|
| 0-1,200 | Checkpoints, trimming and compaction | 27 ms, 199 ms | 118 of 120 |
| 1,200-1,320 | The leader is killed | 27 ms, 347 ms | 11 of 12 |
| 1,320-1,800 | A replica is wiped and rebuilt | 29 ms, 276 ms | 39 of 48 |

The read-back is a closed loop that does not retry. 1,086 further list reads timed out in it, so those lists were not checked.

A password sign-in takes two log entries, so it sets the p99, and `batch_interval_ms = 10` instead of the default 15
lowers that for 15% more CPU time ([journal](directory-latency.md)). The bound needs spare cores: replicas that
are short of CPU time refuse sign-ins. A sign-in waits up to 2.1 s for its user's last permit, so scale `--permits`
with `--users`.

### CPU time

Summed over all replicas and etcd members, with a core for each replica and `--accounts 100000`.
[An earlier section](#cpu-time-beside-kamailio-and-coturn) has the figures of an idle machine.

| Load | Replicas | etcd | Runs |
|---|---|---|---|
| `--sign-ins 80000`, per granted resume | 23-25 µs | 4.7-5.4 µs | 4 |
| `--sign-ins 2000` | 0.50-0.53 core | 0.38-0.45 core | 2 |
| `--permits 1` | 0.11 core | 0.11 core | 1 |

A log entry's cost hardly depends on its size, so the time per operation falls as the rate rises.

A list of 50 contacts takes about 100 µs from the [contact table](../../docs/directory.md#contact-table), its datagrams
included ([journal](../decisions/contact-table.md); 1M accounts). Outside the table, it takes 50 store reads: 0.7 ms
with 1M accounts and 2.3 ms with 40M, with the store in the page cache. The table's read time was not measured with 40M.

### Threads

`tools/measure_threads.py` at commit b9eaf79, once, on the whole idle machine: one replica with 300,000
accounts, over loopback. Each figure is the highest rate granted in a search with steps of 2 s, so it is a
peak and not a sustained rate.

| `threads` | Password sign-ins a second | Resumes a second |
|---|---|---|
| 1 | 9,400 | 69,000 |
| 2 | 20,200 | 143,000 |
| 4 | 40,100 | 316,000 |
| 8 | 73,200 | 359,000 |

### Goodput under overload

[An earlier section](#overload) has the open loop of 72,000 resumes a second on one core. With real
clients at ten times a configured capacity, goodput stays at that capacity: with three cores and
`--set sign_in_capacity=5000 --real-clients --sign-ins 50000 --seconds 1`, all 50,000 were granted, and no second was
below 4,890 (two runs, on an earlier commit).

**When CPU time is the limit, goodput misses 90% of the peak.** `tools/measure_overload.py` limits one replica's front
end to a share of a core, so that the generator keeps up, and starts real clients at ten times its peak rate for 5 s.
These runs are of commit 5d0f10b, on otherwise idle virtual machines of 8 AMD EPYC cores.

| Options | Peak per second | Load over the peak | Goodput in those 5 s | Without the first second | Until the last grant | Last grant |
|---|---|---|---|---|---|---|
| `--core-share 0.05` | 2,100-2,240 | 10, 10, 8.9 | **76%**, 85%, 90% | 88-96% | 32-34% | 137-155 s |
| `--core-share 0.02 --peak 984 --accounts 100000`, six runs | 984 | 10 | **25-80%** | 22-86% | 25-31% | 161-198 s |

Every client was granted in the end. In such a flood, most attempts end at the client's own deadline of 4.5 s,
with no answer from the replica. After the starts have ended, refusals take as much time as grants, and the last
clients back off for up to 30 s. Set `sign_in_capacity` well below what the replicas can do.

## Commands

`tools/measure_commands.py` times each command on a small and a large input, three times, and fails
if a command does. It needs `cmake --build build/release --target cedarline bench_library`.

The figures are from 18 cores of an AMD EPYC virtual machine that other work kept at a load average of
50 to 130. An idle machine is faster, and a difference under 20 ms means little.

### Client commands

`tools/measure_commands.py client` runs three replicas and three supernodes on loopback. *Text* is the
interactive console on a pipe. The contacts are mutual and offline. The password cost is the minimum,
so the times leave out Argon2id.

| Milliseconds: median (worst) | text, 10 contacts | JSON, 10 contacts | library, 10 contacts | text, 2,000 contacts | JSON, 2,000 contacts | library, 2,000 contacts |
| --- | --- | --- | --- | --- | --- | --- |
| start | 56 (107) | 61 (63) | 29 (30) | 56 (66) | 71 (100) | 17 (18) |
| `create_account` | 9.7 (13) | 10 (23) | 10.0 (16) | 15 (20) | 13 (24) | 6.3 (9.1) |
| `sign_in` | 51 (60) | 52 (54) | 58 (60) | 48 (53) | 43 (47) | 39 (50) |
| `list_contacts` right after it | 36 (58) | 42 (55) | 32 (33) | 193 (223) | 187 (231) | 181 (204) |
| `get_status` | 0.7 (2.7) | 0.8 (3.5) | 0.2 (3.1) | 1.2 (3.0) | 1.4 (1.7) | 0.3 (0.4) |
| `update_profile` | 12 (19) | 18 (19) | 8.8 (14) | 24 (29) | 7.3 (9.3) | 8.0 (11) |
| `get_profile` | 12 (17) | 22 (24) | 19 (26) | 15 (29) | 16 (19) | 16 (19) |
| `set_presence` | 6.8 (7.2) | 9.7 (13) | 6.2 (6.9) | 3.9 (4.4) | 5.6 (9.6) | 3.9 (5.7) |
| exit | 11 (13) | 15 (16) | 8.2 (8.3) | 10 (16) | 11 (21) | 10 (11) |
| start and resume | 78 (92) | 80 (96) | 61 (72) | 93 (113) | 88 (102) | 46 (51) |
| `add_contact` | 23 (25) | 16 (24) | 17 (22) | 28 (31) | 13 (26) | 16 (20) |
| `remove_contact` | 16 (21) | 18 (18) | 14 (25) | 14 (23) | 22 (25) | 14 (15) |
| `block_user` | 24 (28) | 24 (24) | 16 (16) | 11 (12) | 24 (26) | 16 (19) |
| `unblock_user` | 19 (30) | 17 (23) | 16 (16) | 17 (18) | 16 (26) | 12 (17) |
| `remove_contact` for the whole list | 44 (58) | 33 (48) | 30 (32) | 1,497 (1,570) | 1,302 (1,422) | 1,350 (1,427) |
| `add_contact` for the whole list | 28 (32) | 36 (39) | 33 (36) | 1,515 (1,622) | 1,312 (1,448) | 1,438 (1,522) |
| `list_contacts` | 36 (37) | 31 (37) | 30 (34) | 103 (203) | 157 (174) | 204 (214) |
| `change_password` | 32 (43) | 35 (42) | 33 (35) | 21 (39) | 20 (25) | 21 (25) |
| `call` | 18 (39) | 29 (38) | 21 (21) | 19 (23) | 14 (21) | 30 (38) |
| `hang_up` | 1.0 (3.1) | 0.4 (0.5) | 0.1 (0.2) | 0.4 (2.7) | 0.6 (1.6) | 0.2 (0.8) |
| `reject` | 0.8 (1.0) | 0.6 (2.0) | 0.2 (0.3) | 0.4 (0.8) | 0.7 (0.9) | 0.2 (0.5) |
| `answer` | 0.8 (5.8) | 0.6 (2.0) | 0.5 (0.6) | 0.6 (0.6) | 0.5 (0.7) | 0.6 (1.1) |
| `sign_out` | 24 (26) | 27 (28) | 20 (28) | 23 (28) | 19 (29) | 17 (24) |

- A command that reaches the directory waits for the next log entry; entries are 15 ms apart.
- List changes travel 24 to a request, one request at a time. A command's 5 s include its wait, so a
  JSON or library client on a slow link should keep about 48 changes open, as the text console does.
  A change that waits too long is refused with `unavailable`.
- A sign-in or resume within 2 s of a ring takes up to 2.1 s: it waits until the ring permit expires.

### Operator commands

`tools/measure_commands.py operator` uses one replica. Each account has 50 contacts and a
`password_verifier`. [Production size](#production-size) has the figures for 40M
accounts.

| Milliseconds: median (worst) | 1,000 accounts | 500,000 accounts |
| --- | --- | --- |
| `init` | 155 (168) | 110 (126) |
| `import` | 225 (290) | 3,334 (3,448) |
| `directory`, until it serves | 816 (817) | 798 (804) |
| `status` | 51 (75) | 41 (43) |
| `backup` | 214 (252) | 1,751 (2,569) |
| `rotate-keys` | 62 (67) | 43 (92) |
| `restore` | 96 (173) | 486 (823) |

`tools/measure_commands.py up`. The first run includes each supernode's Argon2id hashes.

| Milliseconds: median (worst) | 4 supernodes | 64 supernodes |
| --- | --- | --- |
| `up`, until ready | 4,820 (5,393) | 10,220 (10,613) |
| exit of `up` | 1,182 (1,829) | 1,240 (1,845) |
| `up` again on the same directory | 2,542 (2,605) | 3,435 (3,542) |

### Harness commands

`tools/measure_commands.py harness` simulates `scenarios/demo.toml` and checks its history. The larger
run also has a longer warm-up: 63 s against 25 s. `storm`, `swarm` and `load` run in real time.

| Milliseconds: median (worst) | 800 clients | 8,000 clients |
| --- | --- | --- |
| `simulate` | 1,427 (1,461) | 36,554 (40,092) |
| `check` | 80 (83) | 256 (293) |

`check` takes 0.9 to 1.1 s and 80 MB for a history of 618,000 records (55 MB before compression).
