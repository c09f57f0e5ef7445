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
- **One actor for the directory**, because its replicas are closer together than a window.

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
  the accounts costs 3 KB for each online client.
- Comparing histories caught one mistake: a rewrite had restored an old value of a delay.

## What is left

The profile at 300,000 clients is flat. The allocator has 13%, from dozens of call sites, and no
other function has 4%. Link-time and profile-guided optimization were not tried. The directory's
actor and the merge of records are serial; their limit on 32 threads was not measured.

A sampled heap profile at 40,000 clients had 34 KB for each client:

| Use | KB |
|---|---|
| Contact lists: in the client, in its state store | 5.1, 2.0 |
| Supernodes' watches (then a hash table) and subscriptions | 6.7 |
| The peer's and the host's fixed state | 4.3 |
| Links and NAT flows | 3.7 |
| Imported accounts; the replicas' writes | 2.9, 1.7 |
| Presence records and their tables | 2.8 |

No single item closes a gap of three times. At 40,000 supernodes two more grow, by estimate: each
supernode's view of all the others, 64 GiB in all, and larger groups, 33 GiB. A run at one million
was stopped in its warm-up for lack of CPU time, at 19 GiB with a little over half the clients started.
