# A differing store was copied, and then outvoted the sound one

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** One store lacked an account, and [waited for its confirmation](bug-K7.md). A returning replica downloaded
it, so the sound store was outvoted and deleted. A backup lacked the account too.

**Cause.** A copy's digest counted as an independent vote, and any store with right checksums was a source.

**Fix.** While the log runs, an unconfirmed store is no source of a checkpoint or a backup. An outvoted store is kept in
`replaced-N`, since a store that comes to differ while it runs can still be copied.

**Test.** `test_disputed_store_neither_serves_nor_is_copied` failed before the fix.
`test_two_stores_that_differ_need_no_operator` is expected to fail, and shows the cost.

**Cost.** If only two stores exist, differ and were both opened since, the directory waits for an operator. A download
from the only store starts up to 1 s later.
