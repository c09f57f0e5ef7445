# One account took all of a supernode's links

Found by a model, as a tester. One socket opened 32,765 links with one ticket, and no client could attach.

**Cause.** The table had one total, past which it dropped the newcomer. The limits on hellos and handshakes had one total too.

**Fix.** A full table admits the newcomer and evicts a sixteenth of its links (`link_eviction.cpp`): first those beyond four of an
account, with replaced sessions before the current one, and then the longest-silent ones of the IP addresses with the most.
The quotas are computed only then, so a link costs no more memory, and many clients behind one NAT are not limited while there is room.

Each rate that all senders share is a `SharedRateLimiter`, which reserves a quarter of its burst for senders that take at most an
eighth of the rate. It takes eight addresses or accounts to exhaust that reserve.

**Test.** `LinkQuotaTest`.

**Cost.** An evicted peer repeats its handshake. A single sender's burst is an eighth smaller.

**Run.** Each named test failed without the fix and passes with it. The tester's script prints `holds`.
