# The latency of a sign-in

**Problem.** The p99 was 53-73 ms at 40,000 sign-ins a second (bound: 50), and 118-390 ms at 200,000
resumes a second (bound: 100), where the store also grew by 1.3 GiB a run.

All runs are of `tools/measure_directory.py --accounts 1000000` on six cores of a busy 32-core AMD EPYC
guest, with three replicas on one ext4 disk that is mounted with `discard`. Temporary trace points timed
the stages. A comparison is of one run each unless it lists more.

## Stages at 40,000 a second, 5% by password

| Stage, before any change | p50, ms | p99, ms |
|---|---|---|
| Waiting for the tick (calculated) | 7.5 | 15 |
| The tick's timer is late | 0.4 | 7.7 |
| From proposing to having applied | 7.7 | 18.0 |
| of which etcd's put (a bare sync takes 0.7) | 5.4 | 13.8 |
| of which waiting for the state lock | 0.0 | 0.4 |
| of which holding it, RocksDB's write included | 1.4 | 5.5 |
| Waiting for the front end | 0.3 | 4.3 |
| Answering the batch | 3.5 | 9.4 |
| A resume, at the generator | 24 | 63 |
| A password sign-in | 52 | 99 |

We suspected the lock, checkpoints, and resumes that queue behind password work. None matters. The p99 of
all sign-ins is about the p80 of those by password, which take two entries in a row. A challenge came back
just after the next tick, so its second request waited another 15 ms.

| Change | Result | Kept |
|---|---|---|
| `batch_interval_ms = 10` | p99 43 ms instead of 58, for 20% more of etcd's CPU time | As a setting: a network's round trip moves the threshold |
| The store's commit after the answers, outside the lock | The lock is held 0.5 ms instead of 1.0 | Yes |
| Ticks aligned on the times in applied entries (15,000 a second) | p90 from proposing to applying: 5.4, 5.4, 5.7 ms instead of 6.8, 7.3, 7.4 | Yes |
| Challenges answered before grants | Not timed by itself | Yes |
| A scheduler slice of 0.3 ms for the log's threads | p99 of most 2 s intervals: 55-58 ms instead of 53-60 | No |
| Front ends at nice 5 | 79 ms instead of 58 | No |
| A challenge from local state | Not built: a stale one would refuse a right password | No |

Together, alternating, the p99 was 53, 51 and 46 ms before; 42, 59 and 43 after; and 42, 46 and 41 with
10 ms between entries. The floor at 10 ms is about 21 ms (estimated): 1.8 intervals and one commit.

## The log and the store at 200,000 a second

Six cores cannot serve that rate. A temporary patch served 10,000 resumes a second, padded each entry to 20
times its size, and stored 19 further random rows of 8M for each resume. That loads etcd and the store as
200,000 would, but not the front ends or the network.

| Version, alternating, 40 s each | p99, ms | Written by all replicas and members |
|---|---|---|
| Before | 77, 128, 155 | 251 MiB/s |
| After | 50, 43, 37 | 115 MiB/s |

The host withheld 0.04, 0.8 and 1.0 core in the runs before, and 0.8, 0.5 and 0.01 in those after.

| Change | By itself |
|---|---|
| Session records in a queue that is never compacted ([directory-session-table.md](../decisions/directory-session-table.md)) | 42% fewer bytes written; p90 43 ms instead of 60. One stall of 300 ms gave that run a worse p99 |
| Four threads for etcd instead of one; it now has its replica's `threads`, up to four | p99 39 ms instead of 56, for 17% more of etcd's CPU time. A garbage collection takes 4-12 ms instead of 8-23 |
| A backend commit each 100 ms instead of 500 | No visible gain; not kept |

**Pacing.** With 2,000 contact writes a second as well, for 70 s, the p99 was 38 ms with writes and
deletions paced, 54 without the pacing of writes, and 52 without that of deletions. The store ended at
2,206-2,216 MiB in all three, so pacing does not fall behind, and both are kept. An earlier pair of runs,
on saturated cores, showed no gain from paced deletion (101 ms against 80).

**Left.** Every 30 s, etcd deletes its old WAL files at once. With three members on this disk, that stalls
the log for 100-180 ms, which sets the p99.9. Each byte of the queue is still written twice; files of our
own would halve that, but need their own recovery and checkpoints.

## A gap in RocksDB's recovery

The queue switches WAL files four times as often, so we read RocksDB 7.8's recovery. If a power loss cuts
one WAL file at a record boundary, such as that of its last sync, and keeps part of the next, both are
replayed. The replica would silently lack the entries between them. A `WalFilter` now ends the replay at
the gap, and `RecoveryStopsAtAGapBetweenWalFiles` builds such files.

## On nine machines

The emulation predicted a p99 under 100 ms at 200,000 resumes a second. Five real replicas did not reach it at first.
The rows are from different machines, not alternated, so they prove neither a gain nor a regression.

| Commit | Granted | p99, ms | Store at the end |
|---|---|---|---|
| 1294cf0 | 100%, 95.2%, 99.9% | 118, 390, 236 | 12.7 GiB |
| 6558df0 | 49.3%, 94.6%, 100% | 2,474, 321, 111 | 7.2 GiB, with etcd's files |
| d34c1c2 | 100%, 100%, 99.89% | 74, 77, 245 | The same |

At 6558df0, one replica stopped serving eight times to catch up with the log. By the middle of the second run its own entries
had taken 502 ms on average to commit, against 27-64 ms on the others, and it admitted only
18,570 sign-ins a second. Why it was slower was not found. Nor was it found why the first run lost half of the
load, when that replica had only a fifth of it.

At d34c1c2, a [lagging replica redirects its clients](../decisions/directory-slow-replica.md), and we recorded the time that each
host withheld. The third run had the same kind of replica: its host withheld 2.5 cores, and it stopped serving
repeatedly. That cost 0.11% of the requests, all refused by that replica, and no other replica refused any.
So withheld CPU time is the probable cause of the earlier runs too. The leader was on the least disturbed
machine throughout, so these runs do not test its resignation.
