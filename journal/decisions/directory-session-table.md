# Storing the session table and the supernode pool

## Session table

The store must hold the whole state at every revision, so that a copy of it is a checkpoint, and it
must take 200,000 resumes a second. The last two options were built; the costs are calculated.

| Option | Cost |
|---|---|
| One key per user | 200,000 random RocksDB writes a second on the applying thread |
| A snapshot file beside the store | A second checkpoint to align, verify and transfer; 2.6 GB at a time for 40M users |
| One delta per log entry, and pages rewritten in a cycle | 132 bytes per resume. We took them for sequential, but they shared table files with the accounts, and compactions rewrote both |
| A queue of records that hold the delta and half as many rewritten rows, in a column family of its own (chosen) | 100 bytes per resume, written to the WAL and to one table file, which is later deleted whole |

The queue holds about 3.1 times the table, and a start reads it all.
[directory-latency.md](../results/directory-latency.md) has the measurements.
`SessionTableTest` reloads the table after each of 600 revisions. Loading 40M rows has not been timed.

## Supernode pool

Role reports could stay at the replica that receives them. Then a network with one supernode would
look empty from two replicas of three, and a restarted replica would report an empty pool, which
peers take for the greatest deficit. Reports go through the log instead: an estimated 12,000 a second
of about 45 bytes at 8M online. For the same reason, reports do not age while the log is down, and
the store keeps 256 of them for a restart of all replicas.
