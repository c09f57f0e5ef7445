# The state digest and the scrub

Block checksums were verified once for each open, and nothing compared the stores of two replicas. Times are CPU time on
a shared 32-core virtual machine at a load average of 50, with 1M accounts and 1M login times in 540 MB.

## Which digest

| Option | Finding |
|---|---|
| A hash chain over the writes | Not built. No scan can recompute it, so it misses lost keys, and stores that are upgraded at different revisions have no common start |
| A scan of a snapshot at a marker in the log | Not built. A paced scan of 20 GiB takes 21 minutes for each comparison |
| A sum of hashes over keys and values | Chosen. It is current at each commit, and a scan verifies it or creates it for an older store |

The sum needs the previous value of each key.

| Three runs | Without the digest | With it |
|---|---|---|
| Overwriting a login time, with an 8 MiB block cache | 6.2, 8.8, 8.5 µs | 22.7, 27.1, 22.0 µs |
| Hashing 200 MB of session records | | 5 ms each time |

So a resume pays nothing measurable, and a password sign-in about 16 µs on each replica. At 10,000 a second that would
have held the write lock for 16% of the time, so the read moved to the commit, which excludes no reader. Leaving login
times out of the digest would save it; we preferred one rule for all replicated keys. The queue keeps the hash of each
record in memory, so erasing one reads nothing. The effect on a tier of 40M accounts was not measured.

A verification reads the store twice, for block checksums and for the sum: 1.8, 2.0 and 2.1 s. Paced at 64 MiB/s it took
17.0 s of wall time. The first design let each replica report at a revision of its own choice, but two such reports
cannot form a majority against a third replica. Hence the leader's request.

## RocksDB's skipped table file

[recovery.md](recovery.md#a-table-file-that-rocksdb-skipped) concluded from pull request 11782 that a compaction could
drop a file with a damaged first block. The source of v7.8.3 shows that only half of that bug exists there.

| Path | In 7.8.3 | Test |
|---|---|---|
| Compaction | Not affected. `CompactionMergingIterator` came with pull request 11113, which is no ancestor of the tag. `MakeInputIterator` asks for no file sentinels, and `MergingIterator::Next` checks the status | The compaction fails with the block's checksum error |
| Scan | Affected. `MergingIterator::SkipNextDeleted` drops the status after a sentinel | The scan omits the file; with `ignore_range_deletions`, which has no sentinels, it fails |

Scans now set that option. It replaces the check of each first block at the start, and also covers a running replica.

## A hole before the WAL

RocksDB accepts a MANIFEST that is cut at a record boundary. If the lost record was a flush, it replays the newer WAL on
the older tables: in `RecoveryStopsAtAGapBeforeTheWal` the store claimed revision 2 without the key of revision 1. The
digest would find that only after the replica had begun to serve. Commits are now numbered, and a WAL that does not
continue the tables is not replayed. RocksDB's sequence numbers would not do, because they may jump after a power loss.

## A newer store replaced after `recover`

The client service ends at a loss marker, to load the new epoch floor. The supervisor then withdrew the store, concluded
that it had none that could follow the log, and downloaded one from a replica that had not reached the marker. It now
decides before it withdraws the store (`test_recover_replaces_no_store`). Our first guess was another fault, which also
existed: a forced formation compared a log only with the stores of its own generation. A store now records its
generation's number.

## The final sweep

After `make test-programs`, `tools/sweep_disk_faults.py --out DIR --trials 1000` runs one trial on real
processes for each seed. A trial writes, damages one of three disks or two of five, and aims half its faults
at metadata. Each replica must then serve, pass both scrubs and a digest comparison, and hold every
acknowledged write. A seccomp filter injects EIO, but not into etcd's memory-mapped reads. A power loss is
SIGKILL and the loss of each store's unsynced WAL. `tests/e2e/test_disk_faults.py` has fixed cases and six seeds.

With `--first-seed 641 --jobs 10`, all 1,000 trials pass, with 43,596 acknowledged writes. A replica
reports damage in 622; the other faults change nothing that is read, or equal a rollback. The run takes
22 minutes on a busy 32-core virtual machine.
