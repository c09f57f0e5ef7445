# The cached contact list lacked acknowledged changes

Found by a model, as a tester. After a clean exit or a kill, the offline list was outdated or gone.

**Cause.** The file was erased before a change, but only if a list was loaded, and rewritten 1 s later. Overlapping
results were not applied at all, and the shutdown did not flush.

**Fix.** Every result is applied to the book, and `ContactCache` syncs it before the reply. Only if that fails is
the file erased. The book's version rises by one for each change that alters it, so it equals the directory's
exactly if no change is missing; otherwise the list is read. Erasing earlier was rejected: it worsens [the refused
change](refused-offline-change-disables-cached-list.md).

**Test.** `ContactCacheTest`.

**Cost.** Each batch of changes waits for one sync of the whole list. On a disk that hangs, the reply comes at the
deadline, and a crash can then leave the old list.
