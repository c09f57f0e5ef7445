# A store with a damaged table footer was never replaced

**Found by.** A model, as a tester, by reading; then reproduced on a real replica.

**Symptom.** The replica logged `store_failed` with `std::bad_alloc` every second, and never served.

**Cause.** The footer has no checksum, and RocksDB allocates the blocks that it names before it reads them.

**Fix.** Before a store is opened or scrubbed, a footer that names a block larger than its file counts as corruption.
Catching `bad_alloc` was rejected: a real shortage of memory would then discard a sound store.

**Test.** `test_store_whose_footer_names_a_huge_block_is_replaced` failed before the fix. It overwrites both block
handles, because one flipped bit suffices only in a large table.

**Cost.** One more read of 53 bytes for each table file at each opening, and two in each scrub.
