# Reading etcd's files without etcd

One flipped bit in one etcd database, with a power loss of all three replicas, lost acknowledged writes everywhere in 6
of 20 trials. The bit raised `consistent_index`, so the isolated etcd that built the seed skipped the WAL's last entries.
The seed was checked only for the entries that it had, and then replaced both intact logs. Separately, EIO on the
source's disk was not damage, so the same formation failed forever. Times are from a shared 32-core virtual machine at
a load average of 25 to 150.

## Options

| Option | Finding |
|---|---|
| Check `consistent_index` against the WAL's range | Not built. A low bit stays in range and shifts every later revision. By etcd's source, a lowered element count, a stale page and a raised `finishedCompactRev` also drop entries |
| Keep the isolated etcd, and compare its entries with the WAL | Not built. The seed would remain a byte copy of the damaged file, so damage that no read touches would reach every disk |
| Put the verified entries into an empty etcd | Not built. It takes one request for each of up to millions of entries, and revisions would restart |
| Parse the database and the WAL, and write a new database | Chosen. It ties us to bbolt's format, as we already were to the WAL's |

`FlippedBitOfTheDatabaseIsReportedOrChangesNoRecord` flips each bit of the `meta` bucket and of the page headers, and 1%
of the rest: each flip is reported or changes no record.

## What one disk cannot show

The database's last entries must equal the WAL's last applied ones. That check has two holes.

- Proposers repeat entries, so an index that is off by one can still match. Each value now has a 4-byte nonce.
- After a snapshot arrives, the two share no entry, and a stale tail looks valid. Only another replica can tell. So each
  participant compares the source's checksums with its own, and the log without a shared entry takes the blame.

The comparison happens before a plan is accepted, so unanimity covers it. Comparing after the download would have needed
a second round: a replica that merely refused the seed would join the others as a learner, and delete its log then.
The price is one call to the source before a replica accepts.

## Damage spreads through snapshots

A learner gets the leader's database file as it is. Before, a damaged entry in a log that was kept for an absent replica
made that replica rejoin forever, while the leader never read the entry again
(`test_learner_does_not_keep_a_copy_of_a_damaged_database`). Stopping the leader at once would have left two damaged logs
of three. Hence three rules: an unverified copy counts as no log, a slow join starts the leader's scrub, and a damaged
leader first hands over. A voter that gets a snapshot is verified only by its next scrub; that is left.

## The sweep

`LD_PRELOAD` cannot inject errors into etcd, which makes its own system calls. FUSE would also cover mapped reads, but
needs a device that test machines may lack, and was not tried. A seccomp listener needs no privilege. A trial takes 10 s
and 4 to 5 s of CPU time, a fifth of it in the Python driver.

| Run | Trials | Failures |
|---|---|---|
| First | 16 | 1, the mock's: it failed `sync_file_range` without flags, a probe that does no I/O, and RocksDB asserted |
| Seeds 2001-2300 | 300 | 1: a random block made a running etcd hang, and the scrub waited for it. Two more took 36 and 39 s: etcd answers a snapshot request that it cannot read with empty chunks without end |
| From seed 1, stopped | 607 | 1: a hung voter knew of its damage, but kept running because the quorum needed its vote. It now stops, and the replicas form a generation |
| From seed 1, stopped | 641 | 1: a leader that could read nothing kept leading, so no learner got a snapshot. Its choice of a successor depended on its own store, which was gone |
| From seed 541, stopped | 200 | 1: the scrub missed an unreadable meta page, because etcd generates those pages for its copy. The trial's next fault then exceeded the minority |
| Seeds 641-1640, after these fixes | 1,000 | None. The four failed seeds pass too, but a seed does not fix the timing, so each fault has its own test |

The scrub's copy now has a timeout, and any failure of it leads to a direct read while etcd is paused. That also replaced
three attempts against races with etcd's own file deletions.

Our first regression test passed on the faulty program. It damaged replica 0, the source among equal logs, but nothing
forced that replica to be the source, or the last writes to be only in the WAL. The test now forces both.
