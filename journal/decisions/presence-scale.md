# Presence at 40,000 supernodes

## Problem

A supernode's control traffic must stay under 500 kbit/s in `patch-morning`; at 300,000 clients its
peak was 1,872. And presence took about 17 KB for each simulated client, against an aim of 4.5.

All runs are `cedarline simulate` with five accounts for each online client, once each, on an
overloaded machine, so no CPU time is quoted. "Shortened" is `patch-morning` for 330 s, with 7.5%
restarting in 300 s and the directory fault at 200 s. It is too short for `recovery_time` to have a sample.

## Traffic budget, estimated

There are 512 groups of 78 members and 15,600 users. In `patch-morning` a record changes about seven
times an hour, and 22 supernodes join or leave each second.

| kbit/s sent | Before | After | Change |
|---|---|---|---|
| Gossip: records, offers, acknowledgements | 80 | 80 | |
| Polls and their responses | 80 | 85 | |
| Rosters | 115 | 2 | The poll's response carries the differences |
| Pings | 30 | 16 | One ping serves both members |
| Updates to supernodes and clients | 25 | 20 | Up to two travel in the poll's response |
| Table transfers, 50 Mbit each | 13 | 13 | They use spare budget and do not raise the rate |
| New sessions | 10 | 10 | Their handshakes are charged |
| Keepalives and load gossip | 50 | 50 | |
| Mean | 400 | 275 | |

## Peaks

| Run | Commit | Mean kbit/s | Max over 10 s | Lag p99 | Lag max |
|---|---|---|---|---|---|
| Shortened, 20,000 | 087bbe6 | 112 | 467 | 11.9 s | 23.4 s |
| Shortened, 20,000 | 7828f52 | 113 | 789 | 11.8 s | 14.5 s |
| Shortened, 20,000 | f6256f5 | 104 | 391 | 12.3 s | 16.2 s |
| `patch-minute`, 100,000 | 7828f52 | 119 | 258 | 16.4 s | 20.1 s |

At 7828f52 the rate still jumped to its ceiling; the one sample over 500 came 6 s after the warm-up.
A rate in proportion to the churn, or to its square, was slow in real storms: `sharp-storm` at 5,000
clients had a lag p99 of 22.6 and 21.2 s against 16.7 s. That guess at the cause was at best partial:
the fourth power gave 22.0 s, and only the changes of the next table brought back 15.7 s. A run at
300,000 was stopped in its warm-up for lack of CPU time.

## One group of full size

A temporary patch put all supernodes of a 15,600-client run into one of 512 groups, which then hosts
the other 511. Each has the table, sessions and pollers of a supernode at 8 million, but not its
links or roster changes. The warm-up was 160 s. This found a fault that no smaller run showed.

| Version | Scenario | Lag p99 | Lag max |
|---|---|---|---|
| A member has loaded once transfers pause for 8 s | Shortened | 133 s | 243 s |
| Offers carry record counts; a loading member reports nothing missing | `patch-minute` | 117 s | Not shown by the end |
| Temporary neighbors, 18 batches in flight instead of 8, loading members always shed, others at three times their share instead of two | `patch-minute` | 23.1 s | 26.2 s |
| The same (f6256f5) | Shortened | 21.3 s | 31.6 s |

In a growing group the old members' neighbor slots fill up, so a new member probably loaded from its
ring predecessor alone, at about 150 records a second.

In the last run a supernode took at most 10.9 MiB and sent 242 kbit/s on average, but **35 of 3,068
samples exceeded 500 kbit/s, up to 1,107.** Most of the largest came late in the run. The patch makes
all 600 clients of a departing supernode publish into one group instead of 512, which may explain
them; that was not verified.

## Memory

Sampled heap profiles at 40,000 clients gave 16.6 KB for each client before, and 6.7 KB after these changes.

| KB | Before | After | Change |
|---|---|---|---|
| Contact list, its stored copy, and observed records | 7.1 | 2.7 | One buffer for both, with about 33 bytes for a contact; ids are derived from names |
| Supernodes' subscriptions, watches and records | 9.5 | 4.0 | Sorted arrays of 10- and 18-byte entries; no watch entry for an offline user |

Two later changes were not profiled: arrays that grow by the allocator's size classes, and interned
observed records. They should save 0.8 KB. At 8 million, larger tables and 512 sessions add an
estimated 2 KB, so **presence takes about 8 KB there, and misses its aim.** Interned rosters make a
view 4 KB instead of 1.6 MB, and the tables of the larger groups take about 12 GiB instead of 33, by calculation.

Three replicas of a record, behind members that act as proxies, were considered and not built: each
proxy would watch about 10,000 users instead of storing 15,600, which saves traffic but no memory.
