# A differing store was copied, and then outvoted the sound one

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** One store lacked an account, and [waited for its confirmation](K7.md). A returning replica downloaded
it, so the sound store was outvoted and deleted. A backup lacked the account too.

**Cause.** A copy's digest counted as an independent vote, and any store with right checksums was a source.

**Fix.** While the log runs, an unconfirmed store is no source of a checkpoint or a backup. An outvoted store is kept in
`replaced-N`, since a store that comes to differ while it runs can still be copied.

**Test.** `test_disputed_store_neither_serves_nor_is_copied` failed before the fix.
`test_two_stores_that_differ_need_no_operator` is expected to fail, and shows the cost.

**Cost.** If only two stores exist, differ and were both opened since, the directory waits for an operator. A download
from the only store starts up to 1 s later.

## After the timeout of the confirmation

A model suspected, and reproduced, the same spread from a store that served after its 1 s without a comparison, because the
sound store's replica was down. Its copy then outvoted that store. The unconfirmed store also went on serving, and stayed a
source, after a replica had contradicted it.

Refusing the copy would turn one lost store beside one stopped replica into a loss of redundancy. So the copy is made, and
marked with the file `store/unconfirmed-copy`. It reports no digest until a majority of the others has its digest, or each
other replica has reported it, has no store, or has such a copy. An unconfirmed store redirects its clients again from the
first differing report. `test_copy_of_an_unconfirmed_store_outvotes_no_other` failed before that.

The cost is that such a dispute needs the operator, whichever side is wrong. Separate entries cover
[backups](backup-of-unconfirmed-store.md), and [a sound store that is too old for the log](outdated-store-replaced-uncompared.md).

## Outcome

With [certificates](../decisions/certified-stores.md), the log says which store is wrong, and `test_two_stores_that_differ_need_no_operator` passes. The mark of a copy moved into the commit record.
An operator still decides if one store applied an entry wrongly after the last certificate and the third is lost (`test_disputed_stores_neither_serve_nor_are_copied`).
