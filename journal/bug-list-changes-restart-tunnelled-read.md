# Through a tunnel, a long list never loads while it changes

Found by a model, as a tester. A user with 3,000 contacts and no cache added one every 20 s. After 121 s, a contact still showed as offline.

**Cause.** The read takes 30 s at a tunnel's rate. Pages are addressed by offset, so each change of the version discards them all.

**Open.** No fix was attempted, for lack of time. Pages that are addressed by user id would survive a change.

**Test.** `LongListTest.ExpectedFailureLoadsThroughATunnelWhileItsUserChangesIt`. It passes without the changes.
