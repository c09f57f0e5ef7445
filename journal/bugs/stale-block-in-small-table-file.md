# A stale block in a small table file made a replica accept an old password

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** With 35 accounts, and the first 4 KiB of a table file replaced by those of its predecessor, the replica granted the
old password in 3 of 5 runs, and reported no damage.

**Cause.** [Random block boundaries](stale-store-block-accepts-old-password.md) draw the first block's size from 2 to 64 KiB. A
file with less data has one block, whose offset and size are both fixed.

**Fix.** Each flush and compaction pads the commit record, which is the first entry of its file, to one of 16,384 sizes. That moves
the end of the first block, and every later block. The padding repeats a known field of the position with the value 0, so earlier
versions discard it: a replica of 945a53e downloaded such a store, and that version restored such a backup. Smaller random blocks
would not do, because a file of two entries has almost no boundaries to choose from.

**Limit.** The check is still probabilistic: by calculation, two small files match once in 16,384. A file without the commit record,
which only a compaction with several outputs or an import writes, has only its random boundaries. The scrub remains the backstop.

**Test.** `CompactionTest.StaleDiskBlocksOfASmallFileGiveNoOutdatedValue` returned the old value in 8 of 8 trials before the fix. The
tester's script gave right answers in 6 of 6 runs. Three found the damage; in the others, the previous file ended before the account's offset.

**Cost.** On average 16 KiB for each flush or compaction, and one virtual call for each key that they write, which I did not measure.
The filter also made RocksDB rewrite every file monthly, as a model, as a tester, noticed. That is off again; `PaddingEnablesNoPeriodicRewrite` failed before.

## Outcome

[Page checksums](../decisions/page-checksums.md) replaced this probabilistic check.
Files of version 0.2 get them [at the first open](../decisions/migration.md), which also checks the digest.
