# An unblocked watcher shows a presence from during the block

**Found by** a model, as a tester. Ann blocked bob, chose `busy`, then `invisible`, and unblocked him. Bob showed `busy` for up to 0.5 s:
in 11 of 48 rounds, and in 8 and 13 of 48 if the watchers could not reach the directory.

**Cause.** The [wait for a record of the access's list version](added-contact-sees-earlier-presence.md) applies only to a contact
shown as `offline`. A watcher keeps the last presence until the directory refuses it the new key, or for 30 s. An unblock in that
time gives it the key of the block's record.

**Tests.** The four cases of `ShortBlockTest` are expected failures.

**Failed attempt 1, reverted.** The wait also applied from a change of the key until a record with the new key was shown. `busy` was then
shown in 0 of 48 rounds, and three of the four tests passed. But contacts that were never blocked waited too. If the owner had missed the reply
to a list change, the 30 s of its last presence ended before the wait did, and they showed it as `offline` in between. A second tester found that.
`OwnerThatMissesAChangeIsNotShownOfflineBeforeItsNewPresence` fails with the attempt and passes without it.

The attempt may also have raised the lag. For an owner that changes its lists about ten times a second, on an overloaded machine, the longest lag
was 66 and 34 s with it, and 32, 48 and 81 s without. With watchers and supernodes cut off from the directory, it was 126 s with it and 119 s without.
So such an owner's presence can lag by over 60 s, and show as `offline`, without the attempt too. That is open, and no fix was tried:
`ExpectedFailureContactWithoutTheDirectoryFollowsFasterKeyChanges`.

**Failed attempt 2.** Also raising the awaited version after more than four changes passes the fourth test. But it delays the contacts of a user whose
lists keep changing: `ChangeShowsInTimeWhileContactsAreRemovedOneAfterAnother` and `LaterListChangesAndReadsDoNotProlongTheWait` failed.
Neither the record nor the access tells such a contact from one that was blocked in between.

**Outcome.** [Presence key chains](../decisions/presence-key-chains.md) replace the wait. The expected failures of `added_contact_test.cpp` are ordinary tests.
