# Removed replicas downloaded the store every 2 s

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A replica that `remove-replicas` had removed fetched a checkpoint after each trim of the log. So did a
replaced machine that booted again.

**Cause.** Only admission checked for membership.

**Fix.** A replica downloads only if it is a member, and has had a status request within 5 s. Nobody polls a replaced
machine.

**Test.** `RemovedReplicasDownloadNothing` and `MachineThatNobodyPollsDownloadsNothing` failed before the fix.

**Cost.** None.
