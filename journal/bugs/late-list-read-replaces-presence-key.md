# A late copy of a list read replaced the presence key

Found by a model, as a tester. After a key rotation, the first page of a list read proposed the new presence salt. A delayed copy of an
answered read did so too, the owner never learnt its new key, and its contacts saw it as `offline`.

**Fix.** The page only reports that the key is retired. The owner then sends `replace_presence_key`, a write with a sequence number, and
reads again once its outcome is settled. That costs a write and a read for each user and rotation. Letting watchers ask the owner
had hidden the symptom, but left the cause.

**Other requests that change state without the write sequence**, by reading:

| Request | Effect of a late copy |
|---|---|
| `get_page` after a loss | Raises the version offset, once for each floor. The owner reads under each new floor anyway |
| `get_supernodes`, `store_presence` | None: each has a sequence of its own |
| `sign_out` | None: it names the session |
| `get_permit`, `validate_session` | Records a permit or a call party, which expire. That can delay a takeover or add a notice |
| `report_role` | An outdated load or role in the pool, until the next report or its expiry |

**Tests.** `WholePeerTest.LateCopyOfAListReadReplacesNoKey`. `AddedContactTest.RetriedAdditionDoesNotHideAnotherNewContact` covers
the tester's other find, a change that was tagged with another's version.
