# The simulator's design and speed

## Problem

All of `patch-morning` at 8 million online, in an hour on 32 cores and 100 GiB, allows about 7 µs
for each client-second and 13 KiB for each client. The simulator must run the production state
machines, and give one history for one seed. Its first version took about 40 µs and 50 KB at 20,000
clients.

## Design

These were chosen on estimates; the alternatives were not built.

- **Conservative windows.** No packet is faster than 10 ms, so hosts are independent for that long.
  One event queue cannot use 32 cores. Optimistic execution needs a snapshot of each peer, for which
  there is no memory.
- **Model cryptography.** A real signature check costs tens of microseconds, several client-seconds
  of the budget. Hashes of the same sizes keep the traffic and the failures.
- **One actor for the directory**, because its replicas are closer together than a window. It was later
  split: 8 million first sign-ins read 400 million accounts, an estimated 1,000 s on one thread.

## Roofline

All figures are from a virtual machine with 32 AMD EPYC cores, at a load average of 40 to 200 from
other work. It has no performance counters. A random read of a 2 GiB array took:

| Pages | Each address depends on the last read | Independent addresses |
|---|---|---|
| 4 KiB | 509 ns | 25 ns |
| 2 MiB | 312 ns | 12 ns |

Events for each client-second, at 40,000 clients and `patch-morning`'s restart rate, in the minute
after a warm-up of 70 s:

| Event | Count |
|---|---|
| Link responses | 0.59 |
| Timeouts: of clients, of supernodes | 0.28, 0.09 |
| Attachment requests, mostly keepalives | 0.30 |
| Index requests between supernodes | 0.21 |
| Presence requests to and from clients | 0.07 |
| Media, with 0.5% of calls sampled | 0.20 |
| All | 1.8 |

The budget is therefore 4 µs for an event, or 12 dependent cache misses. An event that read 60 cache
lines with all misses overlapped would take under 1 µs. It takes 5 to 9 µs.

## Changes

The versions in a row ran at the same time on one thread each, once, and wrote byte-identical
histories. Differences under 5% are within the noise. Times are user CPU seconds.

| Change | Clients | Before | After | Peak memory | Kept |
|---|---|---|---|---|---|
| mimalloc | 10,000 | 30.3 | 28.9 | +5% | Yes |
| Huge pages, with mimalloc | 10,000 | 28.9 | 21.3 | +3% | Yes |
| Huge pages, with glibc | 10,000 | 30.3 | 25.5 | +1% | No |
| jemalloc instead of mimalloc, both with huge pages | 10,000 | 21.3 | 20.0 | Same | No |
| Interned records, and a lease check that reads a record only when its lease has ended | 20,000 | 68.6 | 64.0 | -26% | Yes |
| Prefetch of a host's state to depth 3, 4-byte timer entries, and a cache of the last link | 20,000 | 64.0 | 58.6 | Same | Yes |
| Hash tables for records and watches, with batch prefetch | 20,000 | 65.1 | 58.8 | +10% | Records only, +3% |
| Prefetch to depth 6, of the datagram's link and the supernode's components | 20,000 | 58.8 | 57.0 | Same | No |
| That prefetch in groups of 32 hosts instead of a pipeline | 20,000 | 59.2 | 61.5 | Same | No |

- jemalloc's huge pages are chosen before `main`, so every small peer process would get them too.
- The old lease check was about 16% of the profile at 300,000 clients.
- Prefetching was expected to halve the time. It moved much of the stall into the prefetch
  instructions instead, probably because they wait for the nested page walk.
- A window used to end at a barrier, which waits for threads that have no work and are not scheduled.
  It now ends when its shards are done. Alternating runs of 4,000 clients on four threads took 30,
  61 and 19 s of wall time with the barrier, and 24, 22 and 16 s without.
- The first version generated an imported account on each read, to save memory. That took about a
  third of the CPU time, because a fetch of a contact list reads every contact's account. Storing
  the accounts cost 3 KB for each online client.
- Comparing histories caught one mistake: a rewrite had restored an old value of a delay.

## Halving the memory

Live bytes for each client, from sampled jemalloc heap profiles at 40,000 clients. "Size" marks a
figure computed from `sizeof` and the allocator's size class instead.

| Change | Before | After |
|---|---|---|
| Imported accounts keep only their lists, as 4-byte indices, without contacts that no reply can depend on | 2,860 | 590 |
| Replicas' stores have inline keys and share equal values; no old copy unless a fault needs it | 1,810 | 340 |
| No hash tables for a client's links | over 510 | 0 |
| NAT flows and attachments give up spare capacity | 730 | 330 |
| A link: 32-bit round-trip times, path challenges apart (size, 6 ends) | 1,344 | 960 |
| A link: one key for both directions (size, 6 ends) | 960 | 768 |
| The supernode cache in the spare bytes of the peer's allocation (size) | 384 | 0 |

Presence shrank at the same time. With both, at 20,000 clients and side by side, the peak fell from 737
to 469 MiB and the user CPU time from 68 to 61 s.

Trials, each side by side and once, in user CPU seconds:

| Change | Clients | Before | After | Peak memory | Kept |
|---|---|---|---|---|---|
| A cache of each thread's last freed blocks in front of mimalloc | 40,000 | 175 | 166 | Same | Yes |
| The one key and the inline supernode cache, with other changes of the same hour | 20,000 | 75.0 | 70.4 | -3% | Yes |
| A client drops idle links after 30 s, not 90 s (runs overlapped only in part) | 20,000 | 70.4 | 69.2 | -1.4% | Yes |
| tcmalloc instead of mimalloc, before the cache | 15,000 | 46.7; 42.7 | 40.7; 39.1 | -2% | No |
| jemalloc, likewise | 15,000 | 46.7 | 47.1 | +1% | No |
| glibc's allocator behind the cache | 40,000 | 166 | 207 | -9% | No |
| glibc only above 256 bytes (not side by side) | 40,000 | 166 | 180 | -7% | No |
| A best-fit arena above 256 bytes (commit 590aa3a) | 40,000 | 170 | 177 | -1.5% | No |
| Link-time optimization | 20,000 | 70.4 | 79.5 | Same | No |

- The allocator's share of the profile fell from over 10% to about 4% with the cache, but the time
  fell only 5%, probably because the misses moved to the first use of each long-lived block.
- tcmalloc would replace the allocator of every command, and was not measured on the others.
- The arena was expected to match glibc's saving, by avoiding size classes. Free fragments took 7% of
  it instead.
- Link-time optimization wrote the same history and was slower. The cause was not examined.
- The cache hands a block to another call site, so a heap profile must be taken without it.
- A supernode's heap is not in the history, because Abseil's hash tables grow differently in each
  process. Metering one eligible host in eight cost 2 KB for each client at 100,000, hence the cap.
- Threads now keep their shards unless another steals them. Its own gain was not measured.

## Page walks, and the start of 8 million

The aim was to halve the CPU time, and it was missed. Side by side at 30,000 clients, a8477fc took 110 s
and 6085f75 took 99 s, which includes the changes to presence and memory between them.

Runs are `patch-minute` with `--threads 1 --media-sample 0.005` and a warm-up of 50 or 60 s, once each, at
load averages of 5 to 70. The versions in a row ran at the same time, on whichever cores were free, so
differences under 10% may be noise. Times are CPU seconds.

| Change | Clients | Before | After | Kept |
|---|---|---|---|---|
| A scan of one byte for each timer instead of a calendar; prefetch of open requests | 40,000 | 220 | 223 | Yes: it lists no stale timers |
| Prefetch of the datagram's link and client entry, in a pipeline | 40,000 | 223 | 217 | Replaced |
| The same in batches of 32 hosts, with all of a supernode's fixed state (also other commits) | 40,000 | 158 | 179 | No |
| Batch prefetch of a subscription's table entries | 40,000 | 179 | 173 | Yes |
| Batches of 32 hosts with only the lines that most inputs read, against no prefetch of hosts | 30,000 | 102 | 92 | Yes |
| Batches of 8 hosts | 30,000 | 92 | 86 | Yes |
| Profile-guided optimization, two runs each (`make simulator` in commit 4d32645) | 10,000 | 20.7; 22.4 | 20.5; 23.3 | No |

A microbenchmark explains why earlier prefetching gained so little. It reads objects at random addresses
in 2 GiB, with 600 instructions between them. The time above that of cached objects was:

| Prefetch | 2 cache lines | 16 cache lines |
|---|---|---|
| None | 442 ns | 559 ns |
| Far ahead, 600 instructions apart | 211 ns | 251 ns |
| 64 objects in one loop | 39 ns | 136 ns |

So a prefetch seems to retire only after its page walk, and only neighbors overlap. Each further line
still costs 7 ns, which is why loading whole supernodes lost. Misses are also not most of the cost: at
2,000 clients, in 74 MiB, an event still takes 5 µs.

The first 15 simulated seconds of 8 million online, with 9 million accounts and 4 threads, showed two
more problems:

- Encoding every contact's account for a page of a list was 39% of an early profile, all in the three
  replicas' shards. They now summarize a page's contacts straight from the imported lists. The gain
  was not measured by itself.
- 70,000 starts a second flooded the first supernodes. Waiting clients cost up to 27 events a second each,
  against 1.6 when attached: 203 million events for the first million clients. Hence the start ramp.
  With it, the first 49 s took 92 million events for about 730,000 clients. Memory rose from 7.5 GiB
  before the first start to 15.7 GiB. `cold-start` has no ramp, and may meet the same flood.

## What is left

The time between windows was 0.75 s against 549 s of CPU time at 100,000 clients, which would cost 4%
on 32 threads. No run has had 32 threads, so whether a replica or the checker limits one is unknown.

An event takes about 9 µs at 60,000 clients, and there are about 1.6 for each client-second. The profile
is flat: no function has 4%, and the largest are table lookups that miss the cache.

A run at 400,000 under the heap profiler was stopped for lack of CPU time, at 6.6 GiB with 93% of the
clients started; its events took 17 µs. Its last profile had 15.7 KB for each of the 400,000, before the
one key, the inline cache and the 30 s timeout:

| Use | KB |
|---|---|
| Presence: supernodes' tables, clients' lists, records | 3.3, 1.9, 1.0 |
| The peer's and the host's fixed state | 3.0, 0.8 |
| Links: 12.5 ends for each client, against 6.4 after the warm-up at 100,000 | 2.6 |
| Imported accounts and the replicas | 1.2 |
| Attachments at both ends, NAT flows, stored state | 1.1 |
| Checker, engine and the rest | 0.8 |

The allocator and freed transients add about a tenth. At 40,000 supernodes, 512 groups of 78 members add
an estimated 3 KB of links, subscriptions and record entries. No remaining item closes the gap to 13 KiB:
that needs a smaller index and a peer with much less fixed state.

## The first run on 32 threads

At b9eaf79, `patch-morning` at 300,000 took 430 s and 4,703 MiB for its first 1.1 billion events. A time limit
ended it in the drain, with no verdict. Scaled linearly, 8 million would take 3.2 hours and 122 GiB.

## Measuring single changes

At da5bd40, `patch-minute` at 1 million on 28 threads took 4,615 CPU seconds and 15.3 GiB. After the warm-up,
a simulated second had 1.85 million events of 5.3 µs each. At 8 million, 512 groups add an estimated 0.55
events for each client-second, and the whole of `patch-morning` takes an estimated 200,000 CPU seconds.
The aim was 20% less. **It was missed:** the kept changes add up to about 5%.

Separate runs differ by more than most changes gain. So a temporary patch switched each change on or off at
random for each shard and window of one run, and compared the threads' CPU time for each event. Unused switches
showed differences of 0.3% or less over a few thousand windows, and at most 1.1% over 2,000. The runs had
80,000 clients and a `supernode.capacity` of 100 or 200, for more traffic between supernodes. Two figures are two runs.

| Change | CPU time | Kept |
|---|---|---|
| Run a shard's hosts in order of role and packet size | -1.1%, -2.3% | Yes |
| Prefetch the index's queues before a supernode's timeout or response | -1.7%, -1.8% | Yes |
| The same before a request of another supernode | +0.1%, +0.5% | No |
| Prefetch a slab's next free block | -0.9%, -0.9% | Yes |
| Prefetch all links before the sweep for idle ones | -0.4%, -0.9% | Yes |
| Prefetch the closure of an open request | -0.5%, -0.7% | No: it depends on the layout of `std::function` |
| Prefetch the next due index sessions and their links, four more levels | +0.7%, +1.1% | No |
| Prefetch groups of 16 hosts; of 4 | +2.5%; +0.3% | No |
| A pipeline that loads one level of each later host after each host | +3.4% | No |
| The engine's prefetches into the second-level cache only | +19% | No |
| Prefetch the records and subscriptions of a gossip batch | 0% | No |
| Interpolation search within a table's chunk; among its chunks (warm-up, then later) | +2.5%, then 0%; +1.5%, then 0% | No |

- Profile-guided and link-time optimization together took 4 to 5% less in three pairs of runs at 10,000 clients, each
  pair on one core, with the same history. Its two builds take longer than that saves in one run of 8 million.
- The guess that page walks dominate was wrong for huge pages: a chain of reads over 32 MiB took 7 ns for each read with
  them, and 38 ns without. Over 2 GiB it took 263 ns, which is probably the memory's own latency.
- At 1,500 clients, mostly in the cache, an event takes 1.8 µs, of which the prefetch logic is about 15%.
- Up to 20 shards for each thread, not 12, should shorten the idle time at the end of a window by 1.7% of the
  window. That, and freeing an outbox after a burst, are calculated and not measured.
- mimalloc gave each thread's first 32 MiB no huge pages: 1.3 GiB at 1 million. It now does.
- Imported accounts keep one bit for each contact, "lists this user too", instead of the lists of users without a
  device. That saves a calculated 1.4 GB at 8 million, and the histories stayed byte-identical.

At 8 million on 12 threads, the import and the creation of the hosts took 500 CPU seconds and 10.7 GiB, of which the
hosts have 5.5 GiB. The freed lists stay resident, and later allocations reuse them. In the first 45 simulated
seconds the slowest shard took half of the wall time, so 32 threads are not all busy there.

## The run of 8 million

At d34c1c2, on 32 threads, the whole of `patch-morning` took 35.3 billion events, 273,200 CPU seconds and 9,589 s, of
which the warm-up of 400 s took 2,000. The estimate had been 200,000 CPU seconds: an event took 7.7 µs, not 5.3. A
simulated second took 3.4 to 6.5 s, varying with the host's other load, and a few compilations ran beside it. The threads were
busy 90% of the time, and the time between windows was 42 s, so more parallelism cannot give the hour; that needs events
of 3 µs. Memory was 107 GiB after the warm-up and 115 at the end.

It broke `presence_lag`, which no smaller run of this scenario has done. No history was written, and no cause has been
looked for yet. An untested guess is the size of an index group, about 80 members here, which a smaller run could
imitate with a lower limit on the number of groups. The violations, each with its time in seconds and its watcher:

```
260 20512252 user 1048807 was away from 175.280 s (set_presence), which was shown or outdated 84.4 s later
427 3934146 user 5101541 was offline from 270.248 s (false_display), which was shown or outdated 156.7 s later
585 30181660 user 4970633 was away from 503.208 s (set_presence), which was shown or outdated 82.0 s later
828 15532678 user 2367811 was away from 651.732 s (set_presence), which was shown or outdated 176.2 s later
828 22303091 user 2332733 was offline from 734.026 s (went_offline), which was shown or outdated 94.2 s later
914 11409665 user 11996302 was away from 836.203 s (set_presence), which was shown or outdated 78.1 s later
949 35811651 user 19225876 was online from 853.541 s (came_online), which was shown or outdated 95.9 s later
1112 8368119 user 19159504 was offline from 1017.813 s (went_offline), which was shown or outdated 94.6 s later
1225 34128853 user 19320564 was offline from 1146.297 s (went_offline), which was shown or outdated 78.3 s later
1240 4733646 user 39550 was online from 1150.044 s (came_online), which was shown or outdated 89.6 s later
1362 39911669 user 26921600 was online from 1300.332 s (set_presence), which was shown or outdated 62.0 s later
1415 2870596 user 15013160 was online from 1339.121 s (set_presence), which was shown or outdated 75.5 s later
1425 10040724 user 39523477 was away from 1347.421 s (set_presence), which was shown or outdated 77.2 s later
1431 34128853 user 19320564 was busy from 1301.361 s (came_online), which was shown or outdated 130.1 s later
1680 15218059 user 4283784 was online from 1503.096 s (came_online), which was still not shown 176.9 s later
```

## The final engine and its models

Time advances in windows of half the shortest round trip (1 to 10 ms), which is also the least delay
of a packet. Hosts are therefore independent within a window, and threads run them in parallel. Each
host receives its inputs in the order of time, sender and send order. Replicas run in parallel too;
their log and their faults advance between windows. The checker has its own thread.

Hosts share no protocol state. Supernodes store equal presence records in one immutable copy, which
saves memory and passes no information. The heap uses transparent huge pages unless the kernel's
setting is `never`. Blocks of up to 4 KiB come from [slabs](client-memory.md), for which the
process reserves 1 TiB of address space, so it cannot run under a lower `ulimit -v` or strict overcommit.

The warm-up lasts up to 160 s. Above 300,000 online it is longer by a ramp, 53 s at 8 million, in which
the start rate rises slowly enough for the pool to grow with it.

| Part | Model |
|---|---|
| Cryptography | Hashes of the same sizes. A wrong key or changed message fails; nothing is secret. |
| Clocks | Each peer's boot and each replica drifts by up to 1%. A peer's clock has a random origin. |
| etcd | One log that grows while a majority is connected. A commit takes 1-4 ms, plus the `directory.rtt` to the leader and from it to a majority. An election takes 300-600 ms and two round trips to a majority. Without a leader, a proposal is lost or committed late. |
| Replica disk | A crash reverts it to its last checkpoint; a wiped disk gets another replica's, and a restored one that of the start of the measured period. |
| Replica recovery | A delay of 1-2 s, then replay of the log. The recovery protocol itself is [tested on real processes](../../docs/recovery.md). |
| Replica CPU | Free in the warm-up. Then 15 µs for each datagram, 90 µs more for each password sign-in, 45 µs for each store read and 1 µs for each read of the contact table (from [measurements](../results/results-0.1.md#cpu-time)), divided by `directory.threads`, behind a socket queue of 4,096 datagrams |
| Peer CPU | Free by default. With `--supernode-cpu`, a supernode pays 8 µs for each datagram in or out and 75 µs for each key exchange or verification, divided by its share, behind a socket queue of 2,048 datagrams. |
