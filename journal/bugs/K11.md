# A power loss or a missing file undid an acknowledged change

Known from the journal, which a model wrote. The cached list could lack a change after a power loss, and an
invisible user whose `presence` file was missing showed as online.

**Cause.** The cache was not synced. A missing file could not be told from a new installation.

**Fix.** A change is synced before its reply; see [the cache](cached-contacts-wrong-after-clean-exit.md). The
cache also notes that its owner is invisible, and a missing record then counts as damaged. A state directory that
has lost both files is a new device, where a user starts as online.

**Test.** `ContactCacheTest.HoldsAChangeFromItsReplyOn`, and
`ChosenPresenceTest.MissingRecordIsInvisibleIfTheContactCacheShowsThatThereWasOne`.

**Cost.** That of the cache.
