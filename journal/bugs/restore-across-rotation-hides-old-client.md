# A restore across a key rotation showed clients of ff51f76 as offline

**Found by.** A model, as a tester. For idle watchers it was a regression of [their read after a loss](idle-clients-keep-lost-lists.md).

**Symptom.** The backup was older than a rotation. A running contact of commit ff51f76 then showed as offline until it read its own list.

**Cause.** That contact still published under a key of the new presence salt, which the restore had lost. The watcher's list read replaced
the right key with the directory's, and such a contact neither learns of a loss nor answers a request for its key.

**Fix.** While the directory still grants access, a list read keeps a key whose version is above the directory's.

**Test.** `ContactKeepsAKeyWhoseSaltARestoreHasLostUnlessItLostItsAccess` failed before the fix. The tester's script holds.

**Limit.** A watcher that never had that key cannot get it from anyone, until the contact reads its list, restarts or is upgraded.
The tester saw that in two random histories. `ExpectedFailureNewDeviceGetsAKeyWhoseSaltARestoreHasLost` shows it.

## Outcome

Wire version 3 refuses those clients with `upgrade_required`, and every later one reads its list after a loss.
