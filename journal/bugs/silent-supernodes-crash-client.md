# A client that heard no supernode for 9 s crashed

**Found by** an outside tester, a model: 2 to 3% of 400 real clients died of SIGSEGV after each silence of 9 s.

**Cause.** `Attachments::search_supernodes` checked that a cached supernode was due, then freed an entry, and then selected. Freeing puts the entry's address back into the cache, which evicts
another if it is full. If that was the only due one, the selection was an empty optional, and became an attempt at `0.0.0.0:0`. Two such attempts shared an address, and `handle_reconnection` dereferenced the second after erasing both.

**Why no test saw it.** It needs a full cache of 16, and most tests have four supernodes. `--random-settings` reached the empty optional, but only the sanitized unit tests had `_GLIBCXX_ASSERTIONS`.

**Fix.** Select before freeing, and handle an empty result. No cost. The whole build now has the assertions: [the decision](../decisions/hostile-schedules.md).

**Elsewhere.** I read the other direct dereferences of a `find_` or `select_` result in the presence, relay and call code; those that I followed rest on an invariant of their own class.

**Test.** `PoolLossTest.ClientsWithFullCachesAttachAgainAfterSilences`, which aborts at the optional without the fix.
