# A device that was killed during two list changes rang for nobody in an outage

**Found by** an outside tester, a model, on real processes. A device sent `remove_contact` and `add_contact`, and was killed before the replies. It next started without the directory, and every call to it failed.

**Cause.** Witnesses refuse a list version below the one after the last revocation. A restarted device states its stored version plus its unconfirmed changes, but it stored only revocations before it sent them, and every change raises the version.

**Fix.** Every list change is stored before it is sent. A repeated change with an unknown outcome counts each time.

My first version did so only while a revocation was open, or the user had a block. Tables then gained the version of every user, and another tester showed that one `add_contact` in flight sufficed.

A lower floor at the directory was rejected. It misses an addition in the write before, and the witnesses' tables have the whole version.

**Cost.** `add_contact` and `unblock_user` wait for one more sync; that was not measured. A snapshot with changes in flight that never commit passes for as many later ones.
By reading, the directory's own steps of the version, as for a deleted contact, are still not counted if the device dies before their reply.

**Tests.** All three scripts of `InterruptedChangesTest`, and `DeviceThatWasKilledDuringAnAdditionRingsThroughLaterWitnesses`, failed before.
