# The directory's cost, threads and size

Measured with `tools/measure_directory.py` on 8 cores of a busy AMD EPYC virtual machine. A comparison
is of one run each unless it lists more. [results-0.1.md](results-0.1.md#the-directory) has the final figures.

## Rooflines

The floor of a resume on three replicas, estimated from microbenchmarks, against a profile at 60,000 a
second with 20 ms between entries and one core for each replica:

| Part | Floor (µs) | Profile (µs) |
|---|---|---|
| One UDP receive and send | 7 | 10, with the wake-up of the generator |
| Two AEAD operations, four hashes, 1/64 of a signature | 4 | 4.2 |
| Six cache misses, admission and encoding | 1 | 4.5, before prefetching |
| 132 stored bytes, three times | 0.5 | 1.3 in RocksDB, plus the kernel's share |
| 47 log bytes, replicated | 1 | 13 in etcd, and about 4 in gRPC |
| Sum, with the remainder | 13.5 | 42 |

A password sign-in has a floor of about 110 µs: one X25519 operation (68), two exchanges of datagrams,
and a read and three writes of the store. It takes 252 µs, within the target of 485. A refusal has a
floor of 8.5 µs and takes about 12.

A resume misses its target of 20 µs: it takes 38. The gap is the log. We expected a hot spot in etcd,
and found a flat profile: a third in system calls, and no function of its own above 4%. Reaching 20 µs
at this rate would need about 30 entries a second in all, which excludes a p99 of 50 ms. Not tried:
AES-GCM (an estimated 1.5 µs), and dropping TLS on etcd's Unix socket.

## Changes

| Change | Before | After | Kept |
|---|---|---|---|
| Entries 10 and 20 ms apart instead of 5 (40,000 resumes/s) | 103 µs | 86 and 57 µs | 15 ms |
| etcd's `GOMAXPROCS` 2 and 1 instead of 8 (same load, etcd alone) | 63 µs | 55 and 48 µs | 2; one thread would share heartbeats with snapshots |
| `GOGC=400`; a backend commit each 500 ms | 48 µs | 46; 47 µs | No |
| Prefetching an entry's rows (`sign_in_benchmark`, 256 per entry, run concurrently) | 9.1, 9.4, 9.9 µs | 4.9, 5.4, 5.7 µs | Yes |
| When saturated, no cookie for a resume and 60 ms between entries (72,000/s on one core; measured with the three rows kept above) | 21% timed out | None | Yes |
| A cache of the X25519 result for the second password request | Two operations | One; not timed by itself | Yes |
| libargon2 for small hashes, whose `mmap` calls in libsodium serialized the import (100,000 accounts) | 8.0 s | 1.7 s | Yes |
| Merging the import by key partition | Twice the store on disk | A sixteenth more, by design | Yes |
| Verifying table files instead of iterating over keys (40M accounts) | Over 150 s of a core, under load | 6.6 s | Yes |

All together, alternating with the first version at 60,000 resumes a second on three cores: 110, 77
and 78 µs with 57%, 40% and 41% refused before; 38, 44 and 38 µs with 0%, 16% and 0% refused after.

We guessed that a shorter interval would shorten the tail. With 40M accounts and 40,000 sign-ins a
second, a resume's p99 was 35 ms at 15 ms, 44 ms at 8 ms and 68 ms at 4 ms: the entries took the cores.

Nothing lowered the cost at 40 commands a second: 0.67 core before, 0.68 after, 0.70 with
`GOMAXPROCS=1` and 0.66 with a backend commit each second. Half of it remains with no commands, and
it is spread over the wake-ups of many threads. Slower heartbeats would lengthen failover. Answering
reads through etcd's read index, and delaying role reports, were not tried.

## Threads

| Option | Verdict |
|---|---|
| Independent front ends | Not built: N times the log entries, and N times every rate limit |
| Workers for cryptography around one thread with all state | Not built: store reads stay serial |
| Front ends that share the proposer, admission and limits under mutexes, and the state under a reader-writer lock | Chosen: 16.9, 15.2 and 15.0 µs per resume with 1, 2 and 4 threads |

The end-to-end tests passed with a data race in them: a grant read the pool's size outside the lock.
`FrontEndThreadsTest` found it at once when compiled with `-fsanitize=thread`.

## Contact lists

We suspected that copying each contact's whole account would matter, since popular contacts have
2,000 entries. In a profile at 40M accounts, the leading symbol was RocksDB's index seek, at about ten
times the copy of the lists. The number of reads matters, not their size, so the format stays. One
list costs as much as 60 resumes; clients avoid most reads by storing their list. Reads from a cold
disk were not measured. [contact-table.md](../decisions/contact-table.md) later moved these reads to memory.

## The 30-minute run

It met the bounds on import, memory, rebuild and log size, and lost nothing. It missed the latency
bound, on a machine that was too busy to say by how much the directory itself would.

At 817 s, all three replicas reported a lost leader repeatedly for 12 s
([recovery-liveness.md](../decisions/recovery-liveness.md) has the probable cause). Disk latency was not being recorded.
A compaction started during that outage, and one coincided with each of the two other bad intervals
that we examined (780 s and 850 s). Replicas apply the same log, so they compact at the same moment:
together they wrote 300-700 MB/s to the one disk, against 45 MB/s otherwise. Separate disks would not
stagger that, so a quorum may not hide it there either. RocksDB's auto-tuned rate limiter, with four
write buffers, was inconclusive and is not kept: over 120 s with 1M users, the p99 of each 10 s had a
median of 58 ms (41-84) with it, and 63 ms (35-123) without.

On five machines at 200,000 resumes a second with 8M session rows, the effect was plain: every 10 s, the
time to fill four write buffers, the p99 of two or three seconds rose from about 80 ms to 135-180.
One run each, worst generator:

| Setting | Active users | p99 |
|---|---|---|
| Unpaced | 8M | 120 ms |
| Unpaced, `batch_interval_ms = 25` | 800,000 | 120 ms |
| A fixed 120 MiB/s, refilled every 10 ms, and steady write-back of RocksDB's WAL (kept) | 800,000 | 85 ms |
| The same, three runs in a row | 8M | 118, 390, 236 ms |

So pacing helped only the smaller load. Each 8M run followed 8M password sign-ins, and the store grew by
about 1.3 GiB with each, so the paced compactions probably fell behind. The hosts also withheld more time
in the last two. [directory-latency.md](directory-latency.md) removes these compactions, and repeats the
comparison.

Over all sign-ins of that run (59b3f1a) the p99 was 722 ms, with 13% refused and 0.11% unanswered. In its second
half, the host withheld 30-50% of the cores' time. The wiped replica took 370 s, on tmpfs.

| Seconds | Conditions | Sign-in p99 of each 10 s: median (range), ms | Refused | Unanswered |
|---|---|---|---|---|
| 0-810 | Checkpoints, trimming and compaction | 43 (34-541); under 50 in 48 of 81 | 0.02% | 0 |
| 810-830 | No write for 11 s; load average 205 | Over 5,000 | 55% | 76,554 |
| 830-930 | Load average about 200 | 59 (37-1,716) | 5% | 0 |
| 930-1,200 | Short of CPU time | 286 (33-4,161) | 22% | 950 |
| 1,200-1,800 | Short of CPU time; the kill and the wipe | 607 (187-826) | 27% | 0 |

No fault was injected at 810 s. Delaying etcd's syncs by 300 ms gives the same symptoms with the
proposer of that commit, and no timeout with the later one ([journal](../decisions/recovery-liveness.md)).

Reduced runs, on commit 2a3baaa, had the replicas on four cores with one thread each: `--accounts 1000000
--users 100000 --threads 2 --permits 15 --seconds 14 --set contact_table_mib=0`, and no faults. Scale
permits with users: a sign-in waits up to 2.1 s for its user's last permit.

| `batch_interval_ms` | Sign-in p50 | p99 of three runs | Replicas and etcd |
|---|---|---|---|
| 15 (default) | 21 ms | 42, 59, 43 ms | 2.0 cores |
| 10 | 17 ms | 42, 46, 41 ms | 2.3 cores |

On those four cores, a 330 s run of b9d2f35 with 10M accounts had a p99 of 51-140 ms in most 5 s intervals, and refused
about 20% of the resumes while a replica was rebuilt.

## The second 30-minute run

At da5bd40 the p99 was 31 ms, and nothing was refused or unanswered; [results-0.1.md](results-0.1.md#production-size) has the tables.
The code had the changes of [directory-latency.md](directory-latency.md), but the replicas also had ten cores of a
faster machine, so the two runs do not measure those changes. The store's peak fell from 24.4 to 20.6 GiB, as
expected of the session queue, and the contact table raised the memory from 2.8 to 4.6 GiB.

Ten of the twelve intervals above 50 ms followed a fault, seven of them while the wiped replica downloaded 20 GiB onto
the disk that all three logs sync to. The cause of the two others, at 500 and 910 s, was not found.
In the read-back, 0.3% of the list reads timed out. Another job had just been given the same cores; whether
that was the cause was not examined.

## Two faults that the larger machines showed

- An import of 40M accounts filled 24 GB of disk. Runs were partitioned only from 50,000 accounts on,
  and the merge of unpartitioned runs rewrites the whole store at once. With 1.5M accounts of 200
  contacts, the peak was 4,817 MiB for a store of 2,411; with a threshold in bytes it is 2,564.
- With 8 threads, password sign-ins used only 4.6 cores. The network was nearly saturated, but glibc's
  reader-writer lock also lets overlapping readers starve the log's thread, which now has priority. The
  gain of that was not measured.
