# Presence froze while the user removed contacts

Found by a model, as a tester. With 40 removals a second, `invisible` showed after up to 46 s.

**Cause.** A watcher read the current key, which was newer than its record, and older than the next.

**Fix.** The read names the key version of the held record, and the watcher decrypts that record with the answer,
even if a newer one has arrived. A successful read no longer waits for its retry time before the next.

**Test.** `PresenceKeyTest.ChangeShowsInTimeWhileContactsAreRemovedOneAfterAnother`.

**Cost.** One compatible field. A contact can obtain earlier keys, and so decrypt records that it kept from before
it was added; before, it could back to the last removal.
