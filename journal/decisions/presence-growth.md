# Presence in a growing pool

## Problem

The simulation of 8 million clients must fit in 125 GiB, and its memory peaks at the end of the warm-up,
when the pool grows by 350 supernodes a second. The aim was 3 KB less for each client.

All runs are `cedarline simulate`, once each, on a busy machine with 32 AMD EPYC cores. *One group* is the
temporary patch of [presence-packing.md](presence-packing.md), with `patch-minute` and a sampling heap
profiler. Its figures omit the unshared records of the supernodes whose heap is measured.

The first guess was that the tables were the cause. By calculation, 32-bit record handles would save
330 bytes and 8-byte subscriptions 200, so neither was built. The profile showed that 2.8 KB of the peak
was state that pollers had abandoned.

## Memory

Bytes for each client at the peak of one group. The changes were measured together, by allocation site.

| Change | Before | After |
|---|---|---|
| A poll's repeatable response refers to its records, instead of holding their bytes | 800 | 50 |
| A shed stream expires after 3 s, not 30 s: its subscriptions, subscriber and queues | 2,230 | 860 |
| An observation takes 8 bytes, not 24 | 230 | 80 |
| All of presence, also with chunks that grow by 64 bytes, not 128 | 7,700 | 5,300 |

A subscriber then went from 96 to 80 bytes. With 130,000 clients and no patch, the table's changes and the
first two of "Links" took the peak from 1,807 to 1,700 MiB, and the CPU time from 372 to 363 s.

## Links

A counter in one group showed 460,000 opened sessions in the warm-up, 11 for each session in use. Every
offer of a growing table has 25 unknown users, so no member ever finished loading, and all shed their
pollers. At 8 million each of those is a handshake and a link of 90 s, about 9 KB for each client by
estimate. No run with few supernodes shows that memory, because its sessions share links.

| Change | Gain |
|---|---|
| A link that has carried only the index expires after 31 s, just above the life of a cookie | 60% of the abandoned links, by calculation |
| After a split, a poller keeps its member and closes the old stream | 300 to 900 bytes, by estimate |
| From 1,000 records on, only the record counts keep a member loading | 100,000 opened sessions, not 460,000 |
| The same with a tolerance of 10%, not 5% | 95,000; not kept |
| A new supernode first polls the member that sent it the roster | 250 bytes, by estimate |

With 600 supernodes of capacity 20, all changes together added 0.7% of events, probably handshakes of
expired links, and took the peak from 411 to 386 MiB.

| Lag p99 at 10,000 clients | Before | Without the last change | All |
|---|---|---|---|
| `cascade` | 26.1 s | 23.5 s | 23.3 s |
| `cold-start` | 41.1 s | 34.2 s | 37.8 s |
| `sharp-storm` | 19.7 s | 18.3 s | 16.0 s |

## Groups over 138 members

About 1% of the 256 groups pass that limit just before the split at 29,128 supernodes; of 512 groups with
78 members, none should. Pollers then lack the last leases of the roster, and fetch it after every poll.
A user is hidden only if all of its attachments are among those leases, and only until the split. A test
with a group of 145 shows every user, though in so small a pool the gossip soon finds the rest.
