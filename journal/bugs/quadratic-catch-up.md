# A long catch-up is quadratic

**Found** by a model that read the code, and [measured before](suspected-membership-bugs.md#a-long-catch-up-is-quadratic): 155 s for 300,000 entries.

**Cause.** The log is the history of one key, and etcd finds a revision by a linear search from the newest. A watch is no better: for every 1,000 revisions
it reads the whole backlog again, under the lock that writes need. A replica that fell behind within its watch stayed in it.

**Fix.** A watch ends when it is more than 500 revisions behind. For N missing revisions, the follower copies etcd's database to `scratch/` once N²/2 exceeds
the file's size in bytes, and reads the copy in one pass, with each record's checksum. After any failure, or without room, it uses the API, which alone decides that a log is damaged.

**Gain.** A replica that had missed 190,000 entries (74 MiB) was in `applying the log` for 74, 104 and 70 s before, and for 4.4, 7.4 and 5.7 s after. The machine was busy with other work.

| Other option | Verdict |
|---|---|
| Spread the entries over many keys | Not built. It changes the stored format, and only divides the time |
| Hundreds of watches with different starts | Not built. etcd would hold the whole backlog in memory, under its lock |
| Read the live file, while an open snapshot pins its pages | Not built. The database could reuse no page during the whole catch-up |

**Cost.** One copy of the database on the disk during a catch-up.

**Tests.** `test_long_log_is_applied_from_a_copy_of_the_database`, `WatchThatIsFarBehindEnds` and `CopyOfTheDatabaseHasEveryEntryAfterTheTrimmedRevision`.
