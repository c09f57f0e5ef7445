# recover promised no loss, and lost the import

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** `status` and `recover` said that excluding one replica loses nothing, although only that replica had the
import.

**Cause.** Both assumed that all data is on a majority of disks.

**Fix.** Both use `count_guaranteed_copies`, in which a replica without a log holds no copy. `recover` names the import
if no running replica has one. The excluded store later moves to `replaced-N`.

**Test.** `test_recover_claims_no_safety_for_an_import_into_the_excluded_replica` failed before the fix.

**Cost.** None.
