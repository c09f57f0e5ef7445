# A replica that replayed the log sent old takeover notices unpaced

**Found by.** A model, by reading.

**Symptom.** After 1,000 takeovers, a restarted replica sent 4,992 notices in 2 s and a reconnected one 14,376, in
virtual time. A supernode verifies 500 a second, so a new notice waited.

**Cause.** Only the takeovers from the store were paced.

**Fix.** Until a process's own first batch commits, and while the log's newest batch is over 4 s old, takeovers join the
stored ones: newest first, three a second for each supernode.

**Test.** `TakeoverNoticeTest.ReplicaThatReplaysTheLogPacesItsNotices` failed before the fix.

**Cost.** None.
