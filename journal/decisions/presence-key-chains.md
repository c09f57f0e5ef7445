# Presence key chains

**Problem.** An addition or unblock left the presence key unchanged, so the new watcher decrypted earlier records. A timed wait hid
some of them, in unmodified clients only. Under ten key changes a second, watchers never caught up.

**Rule.** A write that grants access advances the key by one hash step; a revocation starts a new version. The account stores the version and
step of its latest grant, and the directory gives out nothing earlier. The owner adopts a version at most every 2 s, and gives its recent keys to
watchers that had access then. A change is tagged only while no other change can be missing, because a retried addition was tagged with another's version.

| Option, by reasoning unless stated | Why not |
|---|---|
| A fresh key for each grant | Up to 5,000 contacts read a key for each addition |
| The step in the record and in the contact cache | Two format changes, to save at most 32 trial decryptions |
| Each contact's first key in the account | It grows with the list. The owner knows the same |
| Stepping ahead whenever a grant's outcome is unknown | A later contact decrypts those records (`UNPROVEN_STEP` fails) |

**Wrong guesses.** An owner that has missed the reply to a grant steps when the new watcher proves that it holds the next key. The first rule accepted any
number of proofs; spin showed that the watcher can derive further keys and move the owner ahead of the directory (`REPEATED_PROOF`).
The owner's reply first held one key, which the next record overtook in `LaterListChangesAndReadsDoNotProlongTheWait`; it now holds two.
The grant's version was first stored without the restore offset, which withheld a lost history's key from current contacts.

**Cost, not measured.** A presence waits up to 2 s after a second revocation. Watchers of a user who alternates additions and removals ask the owner.
If the grant that exhausts a chain (one in 32) loses its reply, no proof matches. The owner then gives the user whom it tried to add a
[local key](../bugs/unconfirmed-choice-leaks-presence.md#outcome) (`NewContactSeesPresenceAlthoughItsGrantExhaustedTheKeyChain`).

**A lost salt.** `NewDeviceSeesAContactWhoseSaltARestoreHasLost` once cut the owner off from the directory, and was expected to fail. Its network has no call routers, so
nobody in it can ask an owner. `NewDeviceSeesACutOffContactWhoseSaltARestoreHasLost` is that case with whole peers, and passed without a change.

A late copy of a list read could also [replace the presence salt](../bugs/late-list-read-replaces-presence-key.md).
