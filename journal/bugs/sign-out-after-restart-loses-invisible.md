# A sign-out after a restart did not carry `invisible`

**Found by** an outside tester, a model, on real processes. A user chose `invisible` without a network. The peer restarted, and the user signed out, or another signed in. The user's next device started as `online`.

**Cause.** A revocation took its choice from the running session, which learns of the stored one only at its confirmation or grant.

**Fix.** Without a confirmed session, the revocation and the sign-out request take an `invisible` from the state directory.

**Cost.** One read of that file. A visible choice is still not carried then, which reveals nothing.

**Test.** All four cases of `RevokedChoiceTest` failed before.
