# A key rotation left presence keys and forged devices valid

**Found by.** A model, by reading.

**Symptom.** A retired key file derived every presence key, and a device that it had enrolled renewed its secrets.

**Cause.** Presence keys derived from the root secret, which no rotation replaces.

**Fix.** Deriving them from the current generation would change all keys at once, while owners still publish under keys
that no replica could derive. So an account stores a salt of the generation. After `finish`, the owner's next read of
its list replaces the salt, as a list change with a new key version, and contacts follow as after a removal. On a
network with a signed configuration, a device reads its list at random intervals of at most a day.

**The forged device stays open.** The key file's holder can produce every message and every stored byte of a real
sign-in, so nothing separates the two. Revoking it means asking every user for the password, which a rotation promises
not to do. Its sign-in supersedes the user's device, and the user's next sign-in revokes it.

**Test.** `PresenceKeyRotationTest` and `WholePeerTest.ContactsFollowAPresenceKeyThatARotationHasReplaced` fail without
the salt. `KeyRenewalTest.ExpectedFailureRotationRevokesADeviceThatTheKeyFileHasEnrolled` shows the rest.

**Cost.** 8 bytes for each account in the contact table, and in the store once salted; ff51f76 cannot read such an
account. Two list reads a day for each device, and one key change for each user and rotation.
