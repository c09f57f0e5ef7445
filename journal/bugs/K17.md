# A record that only one member holds has no fixed bound (K17)

Known from [the design](../decisions/presence-replication.md). Such a record spreads by random pulls.

**How it shows.** In a simulated group of 16 at round trips of 800 ms, the publishing member was cut off for 1 s at each of 20 changes. The last
watcher saw them after 14 to 38 s, where `lag_bound.hpp` allows 15.35 s for a delivery and one repair. With the detection of a crash, that is still under 60 s.

**Attempt.** A member that found newer versions in a repair request took its sender as the next partner. The longest lag fell to 23 s,
which still misses the bound. It was not kept, since a member could then make itself everyone's partner.

**Second attempt.** With acknowledged and retransmitted broadcasts, the longest lag was 2.5 s, and the test passed. With cuts of 6 s, which outlast the
retransmissions, it was 21.5 s against 21.0 s without. So that moves the case and gives no bound, while it doubles the group's datagrams, and an older
member, which does not acknowledge, would get every copy. It was not kept.

The run with 8 million clients has not been repeated.

**Tests.** `LostBroadcastTest.ExpectedFailureRecordSpreadsWithinTheBoundOfOneRepair` and `RecordSpreadsInTimeForTheReportOfACrash`.

## Fixed by numbered broadcasts

The second attempt gave up after its retransmissions. The repair must be level-triggered: each broadcast and heartbeat now carries the
sender's count, and a receiver requests every number that it lacks until it is answered, for up to 30 s and 256 broadcasts.

- Cumulative acknowledgements in the heartbeats give the same bound. They were not built: they need a second field in every message,
  and resend everything after a gap. A request costs nothing until something is lost.
- The answer has the sender's present records of those users, not the old bytes. A later broadcast may have been a difference to the lost one.

With cuts of 1 s the longest lag was 38 s and is now within the bound of 15.35 s. With cuts of 6 s it was 21 s, and is within 16.5 s.
`bench_presence` sent 260.6 kbit/s before and 258.0 after, in one run each, so the field costs less than that noise.

A sender that crashes before the request, or never reaches a member, leaves the record to the random comparisons. That takes a second fault.

**Tests.** `LostBroadcastTest.RecordSpreadsWithinTheBoundOfOneRepair` and `RecordSpreadsWithinTheBoundAfterACutThatOutlastsRequests` failed before.
