# One failed erasure left the contact list on disk

**Found by** a model that read the code, and reproduced by an outside tester, also a model. The state directory was read-only for 3 s, during a takeover.

**Cause.** `FileStateStore` dropped a queued record whose write failed, and told nobody.

**Fix.** It warns once, repeats the write or erasure of a user's cache every 2 s, and once more at the exit. See [Record scopes](../decisions/record-scopes.md).

Two more cases had the same effect. A later record replaced a queued erasure, so the old file stayed if that record could not be written; the erasure now precedes it.
And `delete_account` did not repeat a failed write of `presence`, which holds other users' choices too.

**Tests.** `StateErasureTest`, `RecordScopeTest.OwnDeletionLeavesNothingOnceTheDiskHasSpace`.
