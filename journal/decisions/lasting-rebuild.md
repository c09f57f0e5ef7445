# A rebuild keeps its progress

**Problem.** A download had to end before the log grew by 2 GiB, and [each attempt started from nothing](../bugs/rebuild-outlasts-the-log.md). A larger bound would only move that limit, and etcd's quota is 8 GiB.

**Decision.** Only the last step of a rebuild races the log, and its size follows the changes, not the store.

| Part | Why |
|---|---|
| A table file is kept, even in part, if the next checkpoint has its name, size and tail checksum | Table files never change. Their last 4 KiB include a checksum of all page checksums, so the source reads no more than that |
| An outdated download takes a new checkpoint after its current files, and fetches the oldest files first | Those are the least likely to be compacted |
| The source is kept while it makes progress, and waited for as long as its files took, up to 60 s | Another replica has other files. That wait at most doubles the loss |
| The files of a store that is only too old are linked, and verified | A replica that the log overtakes again after the installation would otherwise start from nothing. A damaged store gives none: the page cache can hide a bad sector |
| The scan of all keys precedes the installation once. If the log overtakes that checkpoint, the next is scanned after its open | The scan takes about 6 minutes for 76 GiB, and so could lose to the log by itself. Each file's pages are verified in either case, and a store that may be the last sound one is archived as before |
| The status names the checkpoint's revision, and the leader gives up one replica at a time | A download gets the whole bound, not what a lagging replica has left |

| Other option | Verdict |
|---|---|
| Always scan after the open | Not built. Faster, but it weakens every rebuild for the sake of a few |
| Update the scan's sum from the changed files | Not built. It takes two random reads for each key of each compacted file |
| Keep the files across a restart of the receiver | Not built. `scratch/` stays disposable, and a restart costs the download |
| Several chunks of one file in flight | Not built. Four files at once also overlap the disk and the verification. A seed is one file, and gains nothing |

## The pipeline

Four files are fetched at once, after the link has carried a chunk of 512 KiB within 0.2 s of its round trip. A slower link keeps one stream, because the status polls share it. [A distant link](../bugs/distant-rebuild-uses-fraction-of-link.md) now gets more time.

A store of 940 MiB over loopback, without a rate limit. All three replicas shared two or three cores with compilers, at a load of 75 to 165 on 32 cores, so only the order of each pair means much.

| Seconds, alternately | Until the files have arrived: before | After | Until the installation: before | After |
|---|---|---|---|---|
| On the disk | 14.8, 13.0, 10.9 | 7.1, 11.5, 9.2 | 17.0, 14.8, 12.6 | 11.1, 13.1, **13.1** |
| In memory | 12.0, 16.8, 14.1 | 4.0, 11.1, 9.4 | 15.0, 20.3, 17.8 | 7.2, 14.1, 12.3 |

The guess that the write-back limited the old download was wrong here: it was no faster in memory. In a profile of the new one, the kernel had 55% of the samples and TLS 21%.
No link with a delay was measured, because the kernel lacked netem.

## Costs, and what remains

- Each file is read once more, for its page checksums. A source that is lost for good delays the next one by up to 60 s.
- The download must outpace the source's compactions. Fetching the last changes, opening the store and joining must fit into 2 GiB and 200,000 entries of log, and the replica must apply entries faster than they arrive.
- Nothing was run at full size.
