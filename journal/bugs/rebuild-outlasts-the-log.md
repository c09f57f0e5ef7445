# A rebuild starts again if the log passes 2 GiB

**Status.** [Fixed](#the-fix), and measured only with the bounds scaled down. It was found in [the run with 110M accounts](../results/large-directory.md#the-rebuild). It loses no data, and the other replicas serve meanwhile.

`choose_trim_revision` kept the log for a replica that downloads or lags, until the log had `catch_up_log_size_max`. It then trimmed up to what a majority held, at once.

1. A lagging replica had already used 1.83 GiB of that bound. The trim that gave it up also gave up a download that needed only the last 0.2 GiB.
2. The download did not notice, and went on for 220 s.

Without the lagging replica, the log would have had 1.4 GiB at the end of the first download, by its measured rate.

## Could it repeat for good?

Yes, by reading and arithmetic; only one repetition was seen. Nothing carried over between attempts. Each failed if the log grew by 2 GiB during the download, its verification and the join. That run moved and verified 59 MiB/s.

| Load | The log grows by | Time for an attempt | Largest store at 59 MiB/s |
|---|---|---|---|
| 50,000 resumes/s and 166,000 supernodes | 5.8 MiB/s, measured | 350 s | 20 GiB |
| The supernodes alone | 2.2 MiB/s, calculated | 900 s | 52 GiB |

So 150M accounts with lists of 50, about 76 GiB, would never be rebuilt at that rate while 166,000 supernodes report. They need about 90 MiB/s, and 220 in a storm. What limited the download to 83 MiB/s, of the 400 allowed, was not examined.

The lagging replica itself reported `no usable store` from the trim on, kept applying entries, and had started no download 500 s later. Its watch went on delivering what etcd had queued, and it looked for a trim only between watches.

## The fix

[The decision](../decisions/lasting-rebuild.md) has the design and the other options. These runs are of three replicas under 4,000 resumes and 200 writes a second, in builds in which the bound was 4 MiB.
The versions ran alternately, three times each, on a busy machine.

| Case | Before | After |
|---|---|---|
| A wiped replica downloads 187 MiB at 8 MiB/s | Not serving after 72 s and three attempts, in each run | Serving after 29.8, 29.4 and 29.9 s, and two or three checkpoints |
| Each write of a store takes 0.1 s, and the log is trimmed past it | No download within 45 s, in each run | It starts after 0.3 s, in each run |

In one run with 11 kills of the receiver at random times, some after a pause or before a wipe, no answer was wrong and no digest differed.

**Tests.** `tests/e2e/test_rebuild.py`, `CheckpointFilesTest`, `DownloadSourceTest`, `SlowStoreTest`, and `GivesUpOnlyTheReplicaThatIsFurthestBehind`.
The first version of `SlowStoreTest` also passed without the fix: its log was trimmed before the long batch was read.
