# A deleted data_dir blocked every formation

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A running replica whose `data_dir` was deleted answered status requests, but never made an offer.

**Cause.** Reading the free space threw before the offer was published. So did any error of the inspection that was no
media error.

**Fix.** The directory is created again, unknown free space counts as none, and EACCES, ENOTDIR, ENXIO, ESTALE and the
like count as a damaged log. A lack of memory or descriptors does not, because withdrawing a sound log uses up the
tolerance for faults.

**Test.** `test_replica_whose_data_dir_is_deleted_while_it_runs_rejoins` failed before the fix.

**Cost.** None.
