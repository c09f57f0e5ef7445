# An old log overwrote a restore

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Two of three replicas were restored. The third returned with an older log, which replaced the restored
stores, and epochs repeated.

**Cause.** Any log outranked a store, and restored disks counted as sound.

**Fix.** A restored majority waits, and names the replica that missed the restore. Under `recover`, the newest data
wins, whether log or backup. A restored minority counts as faulty, and gives way only to a log that has its entries
([histories](../decisions/histories.md)).

**Test.** `LogThatMissedARestoreWaitsAndRecoveryKeepsTheNewerBackup` failed before the fix.

**Cost.** That case needs an operator.
