# A stale disk block made a replica accept an old password

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With 8 KiB of a table file replaced by the same range of its predecessor, the replica answered from the
old block until the next scrub, while the digests agreed.

**Cause.** RocksDB 7.8's block checksums do not depend on the file, and successive compactions wrote blocks at the
same offsets.

**Fix.** Each table file gets random block boundaries, so the old bytes are not a valid block at the offset and size
that the new index names, and the read fails its checksum. This is a probabilistic check, weaker than the checksum
itself: both ends of a block coincide by chance for an estimated 1 in 10,000 blocks, and 1 in 400 first blocks. The
scrub remains the backstop, and small files [needed more](stale-block-in-small-table-file.md). A per-file mask or nonce would be stronger, but replicas of ff51f76 could not open such a
checkpoint during a rolling upgrade. RocksDB's `format_version` 6 solves it, and Debian 12 lacks that release.

**Test.** `CompactionTest.StaleDiskBlocksGiveNoOutdatedValue` failed before the fix.

**Cost.** No format changes. Blocks have 2 to 6 KiB instead of 4, and the first of a file up to 64.

## Outcome

[Page checksums](../decisions/page-checksums.md) replaced this probabilistic check.
