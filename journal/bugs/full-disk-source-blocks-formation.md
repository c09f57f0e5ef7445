# A nearly full disk with the longest log blocked the formation

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With 300 MiB free, the source accepted the plan and built no seed. The others waited without end.

**Cause.** One threshold stopped both voting and building the seed.

**Fix.** A full source builds the seed and stays out. After ENOSPC or EDQUOT in a formation, a disk counts as full for
30 s, so it needs room for one copy of the log, not two. If even that does not fit, the directory waits: the log may
hold the only copy of a write. Those two errors have no test.

**Test.** `FullDiskWithTheLongestLogProvidesTheSeed` failed before the fix.

**Cost.** None.
