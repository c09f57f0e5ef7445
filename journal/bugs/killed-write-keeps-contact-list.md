# A kill during a write left the contact list in a temporary file

**Found by** an outside tester, a model, on real processes. `contacts.tmp` held the whole list after the account's deletion.

**Cause.** Only the next write of a record removed its temporary file. The same held for `session`, whose temporary file has the device's secret.

**Fix.** A start removes the temporary file of every record, and so does each erasure. See [Record scopes](../decisions/record-scopes.md).

**Tests.** `StateErasureTest.StartRemovesTheTemporaryFilesOfAKill`, `ErasureRemovesTheTemporaryFile`.
