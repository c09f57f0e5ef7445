# An unblocked watcher showed a presence from during the block

**Found by** a model, as a tester. Ann blocked bob, chose `busy`, then `invisible`, and unblocked him. Bob showed `busy` for up to 0.5 s.

**Cause.** The [wait for a record of the access's list version](bug-added-contact-sees-earlier-presence.md) applied only to a contact
shown as `offline`. A watcher keeps the last presence until the directory refuses it the new key, or for 30 s. An unblock in that
time gave it the key of the block's record.

**Fix.** The wait also applies from a change of the key until a record with the new key is shown. The last presence stays meanwhile, but
at most for its 30 s. Later reads do not raise the awaited version, so a remaining contact follows an owner whose key keeps changing.
Only a record with the watcher's change tag raises it, because that may be from a second block.

**Tests.** Three cases of `ShortBlockTest` failed before. `ContactFollowsAnOwnerThatMissesAChangeAfterItsNewKey` guards the end of the wait.
On real processes `busy` was shown in 11 of 48 rounds before, and in 8 and 13 of 48 if the watchers could not reach the directory.
After the fix it was shown in 0 of 48 in both cases.

**Cost.** If another list change follows a removal before the watcher's read, a new presence shows one delivery and one read later.
If the owner does not know its list version, that takes up to 30 s, once for each key. A record of the block that outlives
the wait is shown. Only an upgraded watcher waits.

**Open.** A record has the tags of only four changes. If a second block begins during the wait, and its tag is displaced or unknown, its
record ends the wait: `ExpectedFailureRecordOfAnUntaggedSecondBlockDoesNotEndTheWait`. The watcher must also miss the records between the blocks, and
read only after the second.

**Failed attempt.** Raising the awaited version after more than four changes passes that test. But it delays the contacts of a user whose
lists keep changing: `ChangeShowsInTimeWhileContactsAreRemovedOneAfterAnother` and `LaterListChangesAndReadsDoNotProlongTheWait` failed.
Neither the record nor the access tells such a contact from one that was blocked in between.
