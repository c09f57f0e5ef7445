# A rebuild starts again if the log passes 2 GiB

**Status.** Open, and no test. It was found after the last change of the code, in [the run with 110M accounts](../results/large-directory.md#the-rebuild). It loses no data, and the other replicas serve meanwhile.

`choose_trim_revision` keeps the log for a replica that downloads or lags, until the log has `catch_up_log_size_max`. It then trims up to what a majority holds, at once.

1. A lagging replica had already used 1.83 GiB of that bound. The trim that gave it up also gave up a download that needed only the last 0.2 GiB.
2. The download did not notice, and went on for 220 s.

Without the lagging replica, the log would have had 1.4 GiB at the end of the first download, by its measured rate.

## Can it repeat for good?

Yes, by reading and arithmetic; only one repetition was seen. Nothing carries over between attempts. Each fails if the log grows by 2 GiB during the download, its verification and the join. That run moved and verified 59 MiB/s.

| Load | The log grows by | Time for an attempt | Largest store at 59 MiB/s |
|---|---|---|---|
| 50,000 resumes/s and 166,000 supernodes | 5.8 MiB/s, measured | 350 s | 20 GiB |
| The supernodes alone | 2.2 MiB/s, calculated | 900 s | 52 GiB |

So 150M accounts with lists of 50, about 76 GiB, would never be rebuilt at that rate while 166,000 supernodes report. They need about 90 MiB/s, and 220 in a storm. What limited the download to 83 MiB/s, of the 400 allowed, was not examined.

The lagging replica itself reported `no usable store` from the trim on, kept applying entries, and had started no download 500 s later. That was not examined either.

| Fix | Verdict |
|---|---|
| At the bound, give up only the replica that is furthest behind | Not built. It removes the first cause |
| End a download once the log has passed its checkpoint | Not built. It removes the second |
| Keep the verified table files of a failed attempt, and fetch only the new ones | Not built. Accounts rarely change, so a second attempt would be short. It is the one that ends the loop |
