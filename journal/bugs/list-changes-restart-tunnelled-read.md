# Through a tunnel, a long list never loaded while it changed

Found by a model, as a tester. A user with 3,000 contacts and no cache added one every 20 s. After 121 s, a contact still showed as offline.

**Cause.** The read takes 30 s at a tunnel's rate. Pages are addressed by offset, so each change of the version discarded them all.

**Fix.** Only the session that reads can change the lists, and never while a page is due. At a change, the reader keeps the pages up to
the first missing one as a prefix of each list, and applies the result to it. Lists are sorted by user, so the prefix's size is the offset at which
to continue. After an unknown outcome, the prefix ends before that user.

Pages addressed by user id were rejected by reasoning: a full page has no room for a cursor, and older replicas would need a second mechanism.

**Test.** `LongListTest.LoadsThroughATunnelWhileItsUserChangesIt` was an expected failure. `ChangingListTest` fails if results are not applied to the
prefix, and `ReadDropsAContactWhoseRemovalHadAnUnknownOutcome` if unknown outcomes are not. With real processes, 3,000 contacts and a change
every 3 s, the list loaded in 34 s; before, not in 70 s.

**Cost.** Each change repeats the first page, and those that had overtaken another. The wire is unchanged.
