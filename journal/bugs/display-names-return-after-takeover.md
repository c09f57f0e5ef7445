# A replaced device wrote its contacts' display names back

**Found by** a model that read the code, and reproduced by an outside tester, also a model. A takeover between two rounds of a `list_contacts` left 27 names in `display-names`.

**Cause.** The read's callback stored the names of the earlier rounds after the erasure. It was the only callback of `ListSynchronizer` that did not compare the session's generation.

**Fix.** It stores nothing once its session has ended. The reply still has the names.

**Test.** `RecordScopeTest.ReadOfNamesThatATakeoverInterruptsStoresNone`. Its first version passed without the fix, because it cut the read before the first round of names.
