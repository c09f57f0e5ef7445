# Password normalization and the network salt

Release 0.1 hashed a password's bytes, so one set in NFC and typed in NFD was wrong. Its salt was the user name,
so one precomputed table served every network.

| Option for existing accounts | Consequence |
|---|---|
| Wrap the old proof with a keyed hash | No migration, but the expensive step stays precomputable, and nothing is normalized. |
| Send both proofs always | Two Argon2id hashes for every sign-in, and the directory learns a proof that works on other networks. |
| Try the new proof, then the old | Each typing error costs two guesses and discloses an old proof. |
| A scheme number in the account, and a salt from the key file | Losing the key file would lose every password. Backups hold no keys. |
| **The salt in the account, returned by the challenge (chosen)** | 8 bytes an account. A backup restores into any network. |

The client starts its hash with the network's salt while the challenge is in flight, so a migrated account's sign-in
is as fast as before. The migration is in the sign-in's log entry, conditional on the old verifier. A migration
by `change_password` needed no new command, but it advances the generation that orders logins.

GnuTLS has the whole OpaqueString profile in one call, but it refuses characters that existing and imported
passwords may hold. utf8proc gives the mapping and NFC in one call, and is small.

Until an account has migrated, its password must be typed in the form in which it was set.

## Import

Release 0.1 stored the id of a contact that had no account, and hid it from lists. Whoever registered that name
later became a contact, and could read the owner's presence by adding the owner. Import runs only once, so a
warning would come too late: an unknown user is an error unless the operator asks to drop it. The file is now
parsed three times (users, lists, values), so that every problem is reported before hours of hashing.

That costs time when the file has only verifiers. For 100,000 accounts with 30 contacts each, on 4 cores of a busy
machine, in three alternating runs: 2.4-2.8 s of CPU time and 1.6-2.1 s elapsed before, 6.2-7.1 s and 3.0-3.6 s after.
