# A key rotation left presence keys and forged devices valid

**Found by.** A model, by reading.

**Symptom.** A retired key file derived every presence key, and a device that it had enrolled renewed its secrets.

**Cause.** Presence keys derived from the root secret, which no rotation replaces.

**Fix.** Deriving them from the current generation would change all keys at once, while owners still publish under keys
that no replica could derive. So an account stores a salt of the generation. After `finish`, the owner's next read of
its list replaces the salt, as a list change with a new key version, and contacts follow as after a removal. On a
network with a signed configuration, a device reads its list at random intervals of at most a day.

**The forged device** was first held to be unfixable, because no stored byte separates it from a real one. But it need not come
to exist. A replica checked the password only against the challenge's tag, which the key file can forge. After that check it now also
compares the stored verifier, which the key file does not give. On a difference the client fetches another challenge, as it must
when this replica is behind or the password has just changed. A device that was forged before this version stays valid until its user's next sign-in.

**Test.** `PresenceKeyRotationTest` and `WholePeerTest.ContactsFollowAPresenceKeyThatARotationHasReplaced` fail without
the salt. `KeyRenewalTest.KeyFileDoesNotSignInWithoutAPassword` and `KeyFileEnrollsNoDeviceThatOutlastsARotation` failed without the comparison.
They forge the requests against simulated replicas; no real process was tried.

**Cost.** 8 bytes for each account in the contact table, and in the store once salted; ff51f76 cannot read such an
account. Two list reads a day for each device, and one key change for each user and rotation. A second read of the account for each right
password: for 22,000 password sign-ins on 100,000 accounts (`cedarline load`, alternating runs), a replica took 4.35, 4.27 and 4.68 s of CPU time,
against 4.38, 4.16 and 4.32 s.
