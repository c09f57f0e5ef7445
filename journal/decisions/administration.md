# Administration, deletion and tokens

## Problem

An operator could not suspend, delete or recover an account. [The manual](../../docs/administration.md) has the result. The options below
were compared by reasoning; only the chosen ones were built.

## The operator's channel

| Option | Verdict |
|---|---|
| The replicas' gRPC control service | It needs a replica's certificate, so every administrator would hold the right to download the store, and no audit record could name one |
| A password request | It passes admission, so in a storm a ban would wait for a slot, up to 10 minutes |
| A static X25519 key of the operator, without a signature | The directory's key file could then forge requests, and reset any password. That outlasts a key rotation |
| **An own datagram type, signed** | A tag from the public key replaces admission as the guard before public-key work |

Against replay, a counter in the key file would break with two copies of that file, and a timestamp would trust two wall clocks. The audit log
already orders the commands, so a request names its record count and history, and the log keeps an index of request ids. That costs one more round trip.

An export has up to 340 KB. Pages of the lists would take 480 log round trips and no snapshot. The replica keeps the whole response for a minute instead,
and the client fetches 48 parts at a time.

## Others' lists after a deletion

A user id is a hash of the name, and nothing indexes who lists a user. A second owner of the name would be a contact of everyone who had listed the first.

| Option | Verdict |
|---|---|
| Never free a name | Simplest, but users expect to register again |
| Scan all accounts | 150M reads for each deletion |
| Edit the accounts in the deleted user's own list | Misses one-sided entries, and one user could stall the log with 5,000 writes of 40 KB |
| A reverse index | Doubles the cost of every list change |
| **Number the deletions; each account stores the count that it has checked** | 4 bytes in an account, one hash lookup for each contact of a first page, and nothing in a network without deletions |

Reading the client showed two consequences that the directory's rule alone would have missed:

- An interrupted list read keeps its pages across the session's own changes, on the assumption that nobody else changes the list. A removal by the directory shifts
  the offsets, and would hide one live contact. A page now has a count of such removals, in its last two free bytes.
- A watcher can ask an owner for the presence key without the directory, and the owner decides by its cached list. So a running contact of the old account would give the
  key to the new one. The certificate now says that a name has been reused, and owners leave such a watcher to the directory.
  An invisible user admits callers by the same cached list, and a test showed the new account ringing one. The callee now has the directory confirm such a caller, once
  for each login. A count of deletions in the certificate and in the cache would decide both without the directory, at the cost of a format change of each.

Two first tests of the key request passed without the fix: an unmodified client never asks for a key that the directory has refused it. The test now makes the request itself.

## JSON Web Tokens

Debian has libjwt 1.10.2, cpp-jwt 1.4 and Rhonabwy. libjwt is small, and uses the OpenSSL that the directory links already. Its `jwt.c` and `jwt-openssl.c` at v1.10.2 show:

| Assumption | Source | Consequence |
|---|---|---|
| It verifies with the key's algorithm | No: `jwt_decode` takes `alg` from the token, and for HS256 uses the PEM text as the secret | The algorithm is compared afterwards. A test forges such a token |
| It refuses `none` | Only if a key is given. Without one it verifies nothing | The key is never empty |
| It checks the key's type | Yes, RSA against EC | Tested with each kind of key |
| `jwt_decode` checks issuer, audience or expiry | No | `check_claims` does |
| A token has one form | No: ECDSA has many signatures, and the text ends at a zero byte | A token's id leaves out the signature |
| Any `typ` passes | No: only `JWT` | Access tokens of type `at+jwt` are refused |

libjwt was [later replaced by OpenSSL](../bugs/token-with-64-bit-claim-is-refused.md).

Keys are replicated settings, not lines of `replica.toml`: one replica with an outdated file would leave sign-up open.

A token sign-in could have been a third kind of login. Instead the token's use registers a proof for the device's key, and the ordinary challenge commits to it.
The order of logins, the fence and the storing of the session then have one implementation. It costs one more round trip, and one for each further 900 bytes.

A set of used token ids with a lifetime would trust the wall clock: a clock that is set back revives a purged token. The account keeps the latest expiry that it
has forgotten instead, and refuses everything up to it.
