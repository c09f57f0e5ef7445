# Page checksums in table files

**Problem.** RocksDB 7.8's block checksums do not depend on the file, so [a stale disk block](../bugs/stale-store-block-accepts-old-password.md) can be a
valid, outdated table block. Random block boundaries and [random padding](../bugs/stale-block-in-small-table-file.md) left a chance of about 1 in 400 to 1 in 16,384.

| Option | Finding |
|---|---|
| Mask each block's checksum with a nonce of the file | RocksDB has no hook for it, and a file system wrapper sees no block boundaries |
| Mask every byte with a nonce | It works, but hides the contents from every tool, and a stale first page also brings its stale nonce |
| `format_version` 6 | Debian 12 lacks that release |
| A checksum of each 4 KiB page, in a trailer | Chosen. The checksums are stored apart from the pages, so a stale page passes only by a CRC-32C collision |

A file that is stale as a whole fails RocksDB's comparison of its unique id with the MANIFEST. The trailer also covers the footer, which had no checksum.
Both random mechanisms are deleted, with their 16 KiB for each flush and their filter call for each key.

**Test.** `StalePageTest.NoStaleRangeGivesAnOutdatedValue` tries stale ranges from a few sectors up to the whole file, with equal block boundaries in both files.

**Cost.** 0.1% of the store's size, on disk and in memory. A read that misses the block cache checksums and copies the pages of its block, usually two; that was not measured.
Files of earlier versions at first got a trailer only when a compaction rewrote them, to keep the upgrade short. They are now [converted at open](migration.md).
