# Storing the session table and the supernode pool

## Session table

The store must hold the whole state at every revision, so that a copy of it is a checkpoint, and it
must take 200,000 resumes a second. Only the last option was built; the costs are calculated.

| Option | Cost |
|---|---|
| One key per user | 200,000 random RocksDB writes a second on the applying thread |
| A snapshot file beside the store | A second checkpoint to align, verify and transfer; 2.6 GB at a time for 40M users |
| One delta per log entry, and pages rewritten in a cycle | 132 sequential bytes per resume; two writes and one erasure for an entry of 256 |

With the last, the stored deltas reach about twice the table's size, and a start reads them all.
`SessionTableTest` reloads the table after each of 600 revisions. Loading 40M rows has not been timed.

## Supernode pool

Role reports could stay at the replica that receives them. Then a network with one supernode would
look empty from two replicas of three, and a restarted replica would report an empty pool, which
peers take for the greatest deficit. Reports go through the log instead: an estimated 12,000 a second
of about 45 bytes at 8M online. For the same reason, reports do not age while the log is down, and
the store keeps 256 of them for a restart of all replicas.
