# An addition to a full list replied `ok`

Found by a model, as a tester. With 5,000 contacts, overlapping `add_contact bob` and `remove_contact bob` both
replied `ok`.

**Cause.** The directory derives each result from the state after the batch, which does not show whether bob was ever
listed.

**Fix.** A batch names a user twice only if the previous change's reply has shown that neither list can reach its
limit; that reply now has the lists' sizes. Never repeating a user was tried first: 300 changes of one contact then
missed their deadline (`PipelinedChangesOfOneContactShareRequests`).

**Test.** `CommandOrderTest.AdditionToAFullListFailsAlthoughTheUserIsRemovedNext`.

**Cost.** Up to 6 bytes in a reply. Within 24 users of a limit, repeated changes of one user take a round trip each.
It needs upgraded replicas.
