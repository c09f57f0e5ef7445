# Guarding etcd against disks that forget

Raft assumes that a disk never forgets. A rolled-back member and a lagging one elect a leader that
lacks acknowledged writes. The question was whether a guard around etcd can be made safe, or whether
the directory needs its own consensus code. Times are from a shared 32-core virtual machine.

## Which rules are needed

spin, with three replicas, four crashes and two writes:

| Rules | Result | States |
|---|---|---|
| A member restarts from its disk | Loses a write | 18,036 |
| Form from a majority's logs | Loses a write | 71 |
| Compare all logs, then restart the old members | Loses a write | 223 |
| Delete the old log before the learner's addition commits | Loses a write | 5,434 |
| Learners, all logs, a new cluster id | Holds | 2,312,958 |

"Enough logs" turned out to mean all of them. If the missing and the restarted replicas together are
a majority, a write may survive only on a missing one. If they are not, the rest have a quorum.

## How to form a generation

| Option | Finding |
|---|---|
| `--force-new-cluster` on the best disk | It drops entries above the local commit index: 20 of 24 in `SeedKeepsTheEntriesAboveTheCommitIndex`. It keeps the cluster id, and runs on one disk until learners have joined |
| An empty cluster on the best store | Not built. Every other replica would need a checkpoint, or a second log of our own |
| Seal the log and switch clusters at every restart | Not built. It needs two etcd processes per replica during each handover |
| Rewrite a copy of the log, snapshot it, restore it everywhere | Chosen: 0.73-1.33 s from process start to a write |

## What went wrong

- **A learner can hold the best log.** `--force-new-cluster` then removes every voter, and etcd
  panics. No process test hit this; reading `getIDs` did. The copy now gets an unknown member id,
  which etcd adds as a voter.
- **Rejoining took 0.62-6.25 s, median 3.56 s** (6 trials). etcd answers only after applying its own
  start-up proposal, and repeats it after 5.6 s; our reading is that it had arrived inside the
  snapshot. Restarting the unpromoted learner once gave 0.49-0.82 s (20 trials).
- **Remove-then-add shrinks the quorum.** Two of five replicas rejoining together would leave three
  voters, so a write could be on two disks. Removals are serialized through the log.
- From the source, not measured: a joining member asks every peer for its version with a 10 s
  handshake timeout, and does not check whom a Raft message is addressed to. Hence the forwarder that
  refuses silent peers, and a second port for the successor of a member that is not yet removed.

## CPU cost

Summed over three replicas. In a profile of a whole run, 55% of the samples were in the kernel, led by
context switches. Three runs each; only values within one row are comparable.

| Change | Idle, % of a core | Per entry | Kept |
|---|---|---|---|
| etcd's `GOMAXPROCS` 32, 2, 1 | 28, 24, 18 | 7.1, 6.5, 5.2 ms | 2: one thread would share heartbeats with snapshots |
| Status polls half as often (not run side by side) | 17 to 14 | No gain | No: the median rejoin rose from 0.5 to 1.2 s, partly from load |
| One completion queue for gRPC's callback API | 9.0 to 8.2 | 3.2 to 3.1 ms | Yes, for 15 fewer threads |

We suspected Abseil's deadlock detection; its top symbol had 0.4% of the samples.

## Log size

Over 90 s and 13,500 entries, etcd's database had 49-123 kB in use, and its file stopped at 152 kB.

## A learner that outlived every voter

`test_faults_during_recovery[5]` hung once on two cores. Four replicas had restarted while the fifth
was a learner, and they waited for its offer. It never made one: its log shows no further step after
its promotion failed. A learner does not campaign, so it goes on naming its dead leader, and the
watchdog took any named leader for a healthy cluster. The service would have stayed down until that
replica was restarted. The watchdog now believes a leader only while some voter has one too.
`MemberWatchdogTest.StopsALearnerThatStillNamesItsDeadLeader` holds the case; the real-process test
reaches it only by timing.

## A plan that only one replica saw as unanimous

`test_state_transfer_is_cut_part_way[source]` hung once. By its logs, one replica began a formation and
waited for the source's seed, while the other two waited for that replica's offer. The inferred cause: the
third replica changed its offer, and so left the plan, before the source had seen unanimity. The waiting
replica watched only the source, which still held the plan. The first fix made it give up when the source
had not started and the plan was no longer unanimous; [recovery-liveness.md](recovery-liveness.md) has the
rule that replaced it. The spin model found neither this hang nor the previous one, and neither lost data.

## A table file that RocksDB skipped

An audit run at 5d0f10b overwrote 7 bytes in the first block of one table file. The replica then exited with "the
sequence of session records in the store is malformed", instead of replacing its store. There were two faults.

- That check threw the error for bad input. A malformed stored value now means a corrupt store.
- The scan had returned a gap and no error. This matches RocksDB's
  [pull request 11782](https://github.com/facebook/rocksdb/pull/11782), which Debian's 7.8.3 predates: a scan or
  compaction can ignore an error at the start of a file. Skipping the queue's last file could have passed the check and
  loaded old sessions, until the background verification found the damage.

Our first guess, that the two column families had recovered to different points, was wrong: a second start with the
same disk named the block. The store now opens with compactions off and reads each table file's first block. That
disk is then reported corrupt before anything is loaded. Verifying whole files first was rejected, because it reads
20 GiB before each start. The check's time was not measured at that size.

We also concluded that a compaction could drop such a file while the replica runs. That was wrong:
[store-integrity.md](store-integrity.md) has the evidence, and what replaced the check.

## Recovery times

`python3 tests/e2e/measure_recovery.py REPLICAS 5`, on loopback with 2,000 accounts, on a
32-core AMD EPYC virtual machine that other work kept at a load average of 120:

| Median and worst of 5 | 3 replicas | 5 replicas |
|---|---|---|
| Leader killed, until a write is acknowledged | 0.41 s, 0.52 s | 0.42 s, 0.51 s |
| Leader paused | 0.50 s, 0.56 s | 0.39 s, 0.42 s |
| Leader partitioned | 0.51 s, 0.58 s | 0.45 s, 0.71 s |
| All replicas started after SIGKILL | 1.24 s, 1.30 s | 1.43 s, 1.88 s |
| Wiped replica started, until it serves | 1.55 s, 1.66 s | 1.61 s, 1.97 s |
