# A new contact saw the presence from before it was added

**Found by** a model, as a tester. A user who turned invisible and then added someone was shown to them as online.

**Cause.** An addition does not change the presence key. A watcher that got the key from its own `add_contact` or list read
decrypted whatever record the index still held. That is usually under a second old, but 15 s if its owner has lost its supernodes.

**Fix.** A contact that is shown as `offline` stays so until a record has the list version that came with the key. The owner
publishes one after each change of its lists. Later reads do not raise that version.

**Rejected.** A new key for each addition would also bind a modified client, which can still
[decrypt what it recorded](../../docs/threat-model.md). It changes the replicated state machine, and makes up to 5,000 contacts read a key
for each addition.

**Tests.** Three cases of `AddedContactTest` failed before. The other two guard the end of the wait. On real processes, 5 of 5
new contacts were shown `online` before, and none after. `AdmittedWatcherTest` covers `unblock_user`, where a tester also saw it,
and a watcher that added the owner first.

**The key from its owner.** A watcher that cannot reach the directory asks the owner for the key, and took the list version of its held record
for that of its access. So `invisible` and then `unblock_user` showed `online` if the reply overtook the next record. The reply now ends with the owner's
list version, which earlier versions ignore and omit, so both ends must be upgraded. `KeyFromItsOwnerDoesNotShowThePresenceFromBeforeInvisible` failed before,
in 3 of its 10 simulated rounds.

**Cost.** A contact that has just changed its lists shows one delivery later to a watcher that has just read its own. An owner may
not know its list version, after a lost reply or a `restore`, so the wait ends after 30 s. A record that outlives that, because its
owner and all its supernodes die right after the addition, is shown until it lapses. Only an upgraded watcher waits.

**Outcome.** [Presence key chains](../decisions/presence-key-chains.md) replace the wait. The expected failures of `added_contact_test.cpp` are ordinary tests.
