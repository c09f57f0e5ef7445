# A device that was killed during two list changes rang for nobody in an outage

**Found by** an outside tester, a model, on real processes. A device sent `remove_contact` and `add_contact`, and was killed before the replies. It next started without the directory, and every call to it failed.

**Cause.** Witnesses refuse a list version below the one after the last revocation. A restarted device states its stored version plus its unconfirmed changes, but it stored only revocations before it sent them, and every change raises the version.

**Fix.** While a revocation is open, or the user has a block, every list change is stored before it is sent. A repeated change with an unknown outcome counts each time.

For a while, tables had the whole version of every user, and another tester showed that one `add_contact` in flight sufficed. Storing every change fixed that at a sync for each, and was withdrawn once
the tables of a user without a block had only the last revocation's version.

A lower floor at the directory was rejected. It misses an addition in the write before, and the witnesses' tables have the whole version of a user with a block.

**Cost.** For a user with a block or the policy `contacts`, `add_contact` and `unblock_user` wait for one more sync; that was not measured. A snapshot with changes in flight that never commit passes for as many later ones.
By reading, the directory's own steps of the version, as for a deleted contact, are still not counted if the device dies before their reply.

**Tests.** All three scripts of `InterruptedChangesTest`, and `DeviceThatWasKilledDuringAnAdditionRingsThroughLaterWitnesses`, failed before.
