# A compaction during a scrub aborted the replica

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** RocksDB failed its assertion `chunk_len % alignment == 0`, with no fault.

**Cause.** The scrub read a table file with direct reads while the paced deletion truncated it, so a read was short.

**Fix.** The scrub disables deletions for one file at a time, and skips a file that is no longer live. If something
else truncates a file during that read, the replica can still abort; it finds the damage at its next start.

**Test.** `CompactionTest.ScrubSurvivesTheReplacementOfItsFile` aborted before the fix. With a file of 9 MB it passed
without the fix, because the truncated end lay before the reader; it uses 7 MB.

**Cost.** An obsolete file stays for the scrub of one table file: 4 s at the default rate.
