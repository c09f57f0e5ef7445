# Excluded replicas erased the writes since recover

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** The replicas that `recover` had excluded formed a generation while the recovered one restarted. It joined
them, and deleted its newer log and store.

**Cause.** Admission and the download of a store compared nothing with the own disk.

**Fix.** The history number of [histories](../decisions/histories.md). The excluded replicas stop when they see the higher one, and
all form a generation from it. Their stores move to `replaced-N`. [K3](K3.md) remains.

**Test.** `RecoveredHistoryPrevailsOverTheDirectoryOfTheExcludedReplicas` failed before the fix.

**Cost.** Disk space for the abandoned store.
