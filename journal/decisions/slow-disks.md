# Restarts on slow disks

**Problem.** One restart of [six replicas](even-counts.md#runs) took 44.8 s instead of 3 s, while syncs of the shared disk took up to 2 s. Its logs were not kept.

**Looping did not reproduce it.** 75 restarts of five of six replicas, with stops up to 3 s apart, took at most 3.5 s each, at a load of 60 to 110 on 32 cores. 36 had their data on the shared disk, and 39 in memory.

**Slow syncs did.** Each replica ran under `strace -f -e inject=fsync,fdatasync:delay_enter=...`, with 2,000 accounts. One run each, until all five serve at one instant:

| Each sync takes | Before | After |
|---|---|---|
| 0 | 2.8 s | |
| 0.1 s | 8.9 s | |
| 0.25 s | 19.8 s | 20.6 s |
| 0.5 s | No lasting leader in two generations, the first of which reached term 42. Not within 150 s | One leader after 27 s, and the first replica serves after 32 s. The followers then lag in turns, so not within 75 s |
| 1 s | Not within 150 s | A leader after 55 s, but each read through the log exceeds its timeout of 2 s |

There are two causes, and either fits the 44.8 s; which one it was stays unknown.

- A restart makes 60 to 70 syncs in sequence: 8 to open the store, 14 in `etcdctl snapshot restore`, 10 to install its files, and the rest in etcd's start and the first commits.
  Only those 10 are ours to merge, so that was not tried.
- A vote waits for the voter's sync. Above the election timeout of 0.3 s, each candidate gave up first.

| Option for the second | Verdict |
|---|---|
| Pause the members, as for distant replicas | Not built. etcd answers no status request before its first leader, so the supervisor would pause it only every 250 ms |
| Add the sync time to the timeout | One slow boot would slow every later failover |
| The same, and replace the member once the disks are fast (chosen) | It reuses the replacement for changed round trips |

The sync time is the shortest of a replica's last three probes, and counts only if a majority's is 0.2 s or more. With four replicas at 0.4 s, the first served after 25 s. After the delay ended, all four members
were replaced within 29 s, with at most 2.7 s between two writes, and none lost. That was one run by hand: the tests have only the rule, since the simulated tier's votes need no sync.
