# A slow replica

**Problem.** On nine machines, one replica repeatedly fell behind the log, and one run lost half of its load
([directory-latency.md](../results/directory-latency.md#on-nine-machines)). No data of that run was kept, so what slowed the
replica is unknown. This entry is about why one slow replica cost more than its fifth.

## By reading

| Suspect | Finding |
|---|---|
| Applying an entry | Not the limit: 2% of a thread at 15,000 resumes a second, mostly per entry |
| The contact table's load | It holds no lock that a resume takes, and the replicas' memory shows that it was not filled |
| RocksDB's write stalls | Need 20 files in level 0 or 16 full buffers of the queue; not ruled out on a slow disk |
| A slow follower | It went on admitting, because only batches that wait count as queue delay. All its clients retransmitted to the same next replica, and it repeated batches that had long been committed |
| A slow leader | Every commit is slow. Above 250 ms, every client retransmits and every replica repeats. Above 400 ms, a replica proposes one batch of 4,096 each 100 ms: 205,000 requests a second in the tier, copies included |

The last row gives the symptoms of the bad run, half granted at a median of 276 ms. Whether its slow replica led was
not recorded.

## Reduced experiment

Five replicas on five cores of a busy machine, on tmpfs, at 15,000 resumes a second for 12 s. One etcd member is
slowed throughout, by SIGSTOP or by `strace --inject`. Each cell is one run.

| Slow member | Before | With redirects, and resigning when lagging | Also resigning when stalled |
|---|---|---|---|
| None | p99 21 ms | p99 29 ms | |
| Follower, stopped 500 of 550 ms | p90 260 ms, p99 276; the next replica answered 1.5 times its share | p90 23 ms, p99 30; shares within 2% | |
| Leader, stopped 250 of 265 ms | **69% granted**, p50 1,620 ms; in a second run 95%, p50 286 | 100%, p50 54 ms; recovered after 6 s | 100%, p50 18 ms; recovered after 3 s |
| Leader, each sync 150 ms late | p50 328 ms throughout | | p50 80 ms; recovered after 6 s |

A stalled leader hardly lags, since its followers learn of a commit no sooner than it does. The time for which etcd
leaves a status request unanswered shows its stalls directly. A threshold of 15% instead of 25% made a leader with
an ordinary 9% resign after a single stall, in `LeaderStaysAfterASingleStall`.

| Not built | Reason |
|---|---|
| Redirecting on the own commit latency | In an election all replicas would redirect, and a distant one always would |
| Resigning on the commit latency | Leadership would rotate for ever when all disks are slow |
| A thread that writes the store | etcd shares the disk, and would stall the replica anyway |
| More full batches in flight | If the log's bandwidth is the limit, they only lengthen its queue |

## The final rules

A replica *lags* if it has not applied a revision 100 ms after learning that a majority has. Until 1 s after
that last happened, it redirects its clients and repeats no batch. It does so only while a majority does not lag.

A slow leader delays every replica, so it resigns after 2 s of lagging, or of stalling: its etcd answers no status
request for over 25% of the time, and for three times as long as another member. The least stalled member
succeeds it. The events are `lag_started`, `lag_ended` and `leader_transfer_started`; the metrics are `lagging`,
`member_stall_share` and `apply_seconds_total`.
