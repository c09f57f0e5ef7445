# Presence froze in an outage that followed a removal

Found by a model, as a tester. The remaining contacts showed `online` for the whole outage, although the user had
become invisible.

**Cause.** Only the directory had the new key, and a record that did not decrypt left the shown presence unchanged
without a limit.

**Fix.** A watcher whose read is 1.5 s overdue asks the owner, through call routers (`PresenceKeyExchange`). The
request is signed. The owner answers a session whose record it holds, of a contact that it does not block, and
encrypts the key to the request's ephemeral key. The reply needs no signature: the key counts only if it decrypts
the signed record. Whoever gets no key shows `offline` after 30 s.

Showing `offline` alone would bound the harm, but presence would not continue. Putting the key in the record fails
for its size: it would be sealed to each of 5,000 contacts.

**Test.** `RevocationBeforeOutageTest` and `DirectoryOutageTest`, on whole peers.

**Cost.** Two new kinds of signal, which a peer of ff51f76 drops. A call router passes 120 signals a second to one
user, so thousands of online contacts get the key more slowly than a change normally shows. A device that loses the
directory between its first sign-in and its first list read has no key, and shows as offline.
