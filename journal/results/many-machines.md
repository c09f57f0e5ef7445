# Faults on separate machines

[results-0.1.md](results-0.1.md#many-machines) has the final figures.

## The problem

On one machine, SIGKILL keeps the page cache, and a "partition" points a replica at a closed port, so
TCP fails at once. Neither tests fsync, silent packet loss or a link that works one way.

## How the harness meets such faults

| Need | Options | Choice |
|---|---|---|
| A replica's machine fails | Let `swarm` restart its replicas; or let the operator run them | The operator's, because that also tests the documented procedures |
| A client machine fails | Leave it lost; or rejoin | Rejoin. For a lost machine the checker relaxes three safety promises and does not judge the other three, and no peer ever reads a disk that lost power |
| Rejoining needs each user's memory (passwords, call numbers) | Rebuild it from the history; or map the worker table to a file | The file: one copy of a small struct per input |
| Measuring the outage | `peer --json` with one writer; or `load` | `load`: 500 writes a second resolve a gap to about 20 ms |

## What it found

**A healed partition cost a replica up to 10 s more.** After 4 s of silence, etcd's streams sat in
TCP's retransmission back-off until etcd's own 5 s timeouts replaced them. The cluster served, but with
less redundancy. The forwarder now closes a connection that has been silent for 1 s if its replica
does not answer either. Both conditions are needed: a busy replica can miss a status poll while its
streams work. Time until the former leader served again, with the same sequence of faults:

| Leader's partition | Before (e8bc677) | After (4f0add5) |
|---|---|---|
| Cannot receive | median 6.0 s, worst 9.9 s of 6 | 1.0 s, 1.1 s of 12 |
| Both ways | 5.8 s, 8.1 s of 3 | 1.3 s, 1.4 s of 6 |
| Cannot send | 3.3 s, 3.5 s of 2 | 2.8 s, 2.9 s of 6 |

The last row hardly moved, and its cause was not found.

**A leader that cannot receive is the worst case**, as expected of Raft: its heartbeats keep the
followers from campaigning until it steps down or TCP stops sending. It adds about 0.22 s to the
median outage. The worst of 12 left 0.18 s of the 1 s goal; by estimate, a split vote on top (0.3 s or
more) would exceed it. The election timeout stayed at 300 ms, since a shorter one risks needless
elections on busy machines; that trade was not measured.

**A device that starts while it is cut off returns slowly.** On ten machines, three probed devices
started during a 40 s partition of their machine and were callable 11, 20 and 26 s after it healed:
they were in the sign-in back-off, of up to 30 s. Those three alone broke `time_to_callable`. The
back-off protects a directory that is down, but a device that reaches no supernode either could learn
cheaply from one when its own link is back. See [partitions.md](../decisions/partitions.md).

**etcd logs a warning for each request that its caller gave up on**, about 3,900 lines in the run of
the five replicas. Not fixed.

## Mistakes

- The first run gave `load` the upper half of the accounts, but a scenario's users are spread over all
  of them. The two workloads replaced each other's sessions, and `load` rightly reported wrong answers.
  `--concurrent-scenario` replaced the range.
- To hit the leader from a fixed schedule, leadership was handed back to one replica between faults.
  A hand-over drops proposals, and a fault during one shows as a follower's fault with a 0.30 s outage.
- Time differences were written but not summed when read. The test looked only at the first record;
  the ten-machine run was the first to fail.

## Size of a machine's history

A fifth of the devices of a simulated `patch-morning` with 1,500 clients, sampled as 29,100 clients
are (7,933 records, zstd level 19):

| Times | Size |
|---|---|
| Absolute | 54.4 KiB |
| Absolute, with a 2 MiB window | 53.7 KiB |
| Differences (chosen) | 49.4 KiB |
| Absolute, in milliseconds | 47.1 KiB |
| Differences in milliseconds | 41.6 KiB |

Milliseconds would make some ordered operations of one machine look concurrent, and so weaken the
checks. The merged history keeps absolute times, for `grep`.

The estimate was too low: on 100 machines the median was 69 KiB. The sample had no supernode or process
records. That run also watched 29,561 presence pairs.

## The run on 100 machines

- **An acknowledged `set_presence` was lost.** A peer chose `busy`, lost power 22 s later, and returned
  as `online`. The record is now synced. With two real peers set to `invisible` on a machine that then
  lost power, the old build returned `online` and the new one `invisible`.
- **Orphan samples of 130 s and 83 s were the checker's.** Each probe was timed 7 or 8 ms before the
  death that caused it, on another clock, and was matched to an earlier death. Fixed.
- **A start sample of 386 s is the checker's too.** A replaced first device returned and asked for a
  probe, which was matched to the unprobed start of the user's second device. Fixed; see
  [judging-metrics.md](../decisions/judging-metrics.md).
- **Single cores were too few.** Ten machines had lagged by at most 0.33 s, which was a poor guide. On
  one of the lagging machines, the tunnel's processes had used about twice the CPU time of the peers.
  The sixfold rise in control traffic during the partition is traced in [partitions.md](../decisions/partitions.md).

The first run's figures (ae2eb91, media in every call): invalid, with five machines 6 to 10 s behind; 8 of
5,916 calls failed; time to callable p99 2.66 s and p99.9 22.1 s; audio gap p99 6.8 s; one presence never
shown; 10 late sign-in replies and 2 late dial replies.

## The second run on 100 machines

It had the same faults, the changes of [swarm-cost.md](swarm-cost.md) and [partitions.md](../decisions/partitions.md),
and media in 12% of the calls, which is each machine's load at the full size. The gains of these three were
not measured apart. The worst lag fell from 10 s to 0.9 s, and no call failed.

**The checker reported two dropped calls that were not.** In both, one end recorded `remote_hung_up` 110 to
120 ms before the other end's user hung up. The first guess was clock drift over the run, but the difference
was already there when the calls began. Half the difference between the median answer-to-connected delays in
a machine's two directions estimates its offset: one machine was 129 ms behind, and held an end of both
calls. Two more were 79 and 64 ms behind, and the rest within 45 ms. The run had declared 50 ms, and nothing
checked that. A connection that precedes its answer by more than the bounds now invalidates a run; here the
largest was 168 ms. With a bound of 150 ms, no promise has a violation or an unordered event. Correcting
the times by the estimated offsets was not built.

The peak of the control traffic rose, from 1,719 to 2,478 kbit/s.

## One start time for all machines

Widening every bound to cover the worst wall clock weakens the checks more as machines are added. Estimating
offsets from the calls afterwards would make the checker depend on the system that it judges. So each machine
now asks machine 0 for the time since the start, keeps the fastest of up to 20 exchanges, and adds half of that
round trip to its bound. Drift during the run is still only declared, and checked against the calls.

| Machines | Wall clocks against machine 0's | `patch-minute` with the default bound of 50 ms |
|---|---|---|
| 10 | -77 to -12 ms, at round trips of 2-3 ms | Passed |
| 100 (ecb569e) | -67 to +17 ms | Passed: 0 of 253 calls failed, time to callable p99 1.00 s, worst lag 55 ms |

On the 100, the median client machine used 14% of its core after the warm-up, and the busiest 50% during it.
The replicas had four cores each, and used up to 48% of them in the warm-up, half of that withheld by the host.

## The run on 1,000 machines left no result

`patch-morning` was launched unchanged at ecb569e, with `--warm-up 210s`, on three four-core and 997
single-core machines. All 1,000 commands started. The machines were released after 30 minutes without
supervision, about three minutes before the run would have ended, and no history had been collected.
Nothing is known of how it went.

The mistake was to plan a single collection, at the end and by hand. The waits and the collections belong in
the same script as the launch, with partial histories collected every few minutes. A rehearsal on 260 machines
was also lost, to a launch script that passed `--warm-up` twice and had not been tried on a few machines first.

## The run on 400 machines

The remaining machine time allowed one run, on 400 machines and not 1,000. Its figures are in
[results-0.1.md](results-0.1.md#many-machines). It is invalid, and was not repeated.

A rehearsal of the launch script on five machines found that the replicas lacked `etcdctl`. Its second attempt
kept all promises, but its 1,510 clients gave no presence sample at the full size's sampling rate. At 755 clients
a machine it used under 20% of a core. In the full run, every machine got machine 0's time at a round trip of at most
4 ms, and 299,245 clients were signed in after the warm-up of 240 s. The wiped leader served again 18 s after its
restart.

**The wrong guess was that the load would be the limit.** A client machine's own use in the measured period was 10
to 46% of its core. What differed was the steal time in `/proc/stat`, sampled every 10 s:

| Worst lag | Client machines | Mean steal time | Its worst 10 s | Own use |
|---|---|---|---|---|
| Up to 250 ms | 198 | 2% | 16% | 27% |
| Up to 1 s | 122 | 6% | 44% | 28% |
| Up to 3 s | 38 | 13% | 59% | 31% |
| Up to 44.5 s | 38 | 30% | 66% | 33% |

The last three columns are medians over the machines. One replica lost 33% of its time too. One client machine
with a mean of only 2% stalled for 17 s and for 23 s, and had a part in 9 of the 18 dropped calls. Only 0.38% of all
actions were late, which is within the checker's limit of 1%; the worst lag is what invalidates the run. A check
60 s into the warm-up had shown a few machines above 80%, steal time included, but 99% of the clients attached,
so the run went on. Next time, measure the steal time under load first and replace the worst tenth of the machines.

**Failed calls.** A separate script recomputed the metric from the history, and found 498 failures in 60,487 calls.
It grouped them by the machines of both ends, their primary supernodes and their relays. A shard reports its lag
every 10 s, so "at the time" is that coarse.

| Those machines at the time | Calls | Failed |
|---|---|---|
| One lagged by 250 ms or more | 17,207 | 498 |
| None did, but one had 25% steal time or more | 9,291 | 0 |
| None did, but one is the machine without a history | 137 | 0 |
| All others | 33,852 | 0 |

Of the failures, 194 had no ring, 88 a late ring, 81 a permit that expired during the ring, and 135 late or no audio.
We suspected that clients stay with a supernode that is slow but answers. Splitting the first row shows no such failure:

| Lagging by 250 ms or more at the time | Calls | Failed |
|---|---|---|
| The caller's or callee's machine, by 1 s or more | 2,613 | 491 |
| The same, by less | 6,714 | 7 |
| Only a primary supernode's | 7,854 | 0 |
| Only a relay's | 26 | 0 |

So the standbys covered for slow supernodes, and calls failed only where an end's own machine was slow.

**Dropped calls and deadlines.** Each of the 18 dropped calls had an end on one of four machines, during
a stall of 16 to 45 s. Of 37 late sign-in attempts and 121 late dial replies, 152 were on a machine that lagged by
500 ms or more at the time. The other 6 were in the warm-up, whose lag is not recorded, on machines with 48 to 70%
steal time.

**The lost machine** still served as a primary supernode in the drain, and was gone before the collection. The
advice above, to collect partial histories during the run, had not been followed; it would have kept this machine's
measured period. Its 830 devices are a function of the seed, so its users could be listed:

| Promise | Violations | Finding |
|---|---|---|
| `single_session` | 7 devices superseded without a newer login | The machine had exactly 7 second devices, of exactly these users. |
| `no_stale_ring` | 279 successful dials without a ring | All 279 callees had a device there. |
| `presence_lag` | 77 | With the pairs that watch those users removed from the history, `check` finds none in 50,965 samples. |

The checker had relaxed the promises for a history that ends early, but not for one that is missing altogether. It now
treats both alike: the first row is `unordered`, the second is gone, and the third is reported but not judged. The
verdict is invalid either way.
