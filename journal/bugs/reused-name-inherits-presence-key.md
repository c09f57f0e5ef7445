# After a restore, a stranger saw the presence of whoever registered a lost name

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A contact of the lost account decrypted the presence of the new one.

**Cause.** A presence key is a function of the name's hash and a version, and versions start again after a loss.

**Fix.** Replies add the epoch floor to every list version and key version, and the key derives from that sum. A loss so
looks like a change of every account, even one that never changes again, while stored versions and the replay of logs
stay as they were. The grant's fixed layout has no room for the floor, so the first grant after a loss names list
version 0, which no cache matches.

My first version also hashed the floor itself into the key. A device that ran through the restore then published under a
key that no contact could fetch. Now a current contact can ask for any earlier version. A sum repeats only if an account
rotates its key more than once a second between two losses, as epochs assume too.

**Test.** `RestoreTest.NewAccountOfALostNameHasAnotherPresenceKey` and the two tests after it fail without the floor.

**Cost.** After a loss, each client reads its list once, and presence records grow by up to 6 bytes. A new contact can
fetch earlier keys.
