# The log stops at 4 GiB after a majority restarts

**Found** by a model that read the code. It loses no data.

**How it showed.** Three replicas were restarted under 3,000 resumes and 200 writes a second, in a build in which 1 GiB of the bounds was 2 MiB, and in which the first verification of a store took 40 s.

| Of 45 s, two runs each | Before | After |
|---|---|---|
| The log stood still for | 17 and 21 s | 0 |
| Resumes that succeeded | 84 and 81% | All |

**Two causes.**

1. Only verified stores counted for a trim, and verifying 76 GiB takes about 6 minutes. Past 4 GiB each append was dropped, without an event.
2. The stop could outlast the trim. etcd counts freed pages only after later writes, and none was allowed. With 1 MiB for 1 GiB, the log still showed its full size 14 s after a trim of all entries, and one of the runs above served nobody for 60 s more.
   At full size a trim is many commits, so by reading this needs a scrub's copy that spans it.

**Fix.** From 3 GiB, a majority of synced stores suffices, verified or not, but the trim never passes the newest verified one. At most a minority is faulty, so one of them is sound (`models/trimming.pml`, checked with 3, 4 and 5 replicas).
Entries of up to 32 bytes, which cover the digest comparisons, are appended up to 6 GiB. With only that change, the log resumed within 6 s of the trim. A full log reports `log_full`.

Slowing the role reports was not built: resumes are the larger part, so it only delays the stop.

**Cost.** Outside the promise: if every store of a restarted majority is damaged, and their verification outlasts 3 GiB of log, a sound replica that was absent can no longer catch up from the log.

**Tests.** `UnverifiedStoresDoNotStopTheLog` and `FullLogTakesOnlyDigestEntriesAndStaysBelowTheQuota`. No test fills a real log.
