# `test_voter_verifies_the_database_that_the_leader_sends[True]` failed by chance

**Seen** once in `.ci/run`, beside other load. The follower logged `snapshot_verified`, caught up on 14,191 entries and served, while the test waited for the damaged record to arrive.

**Cause, in the test.** It pauses the follower's etcd until that lags by 8,000 entries. The replica's scrub resumes etcd about 8.5 s into the pause. If it then lags by over 5,000, the leader starts to send its database, and the test pauses it again at once.
That sound copy completes after the damage. The times and the count of entries fit; the transfer itself was not observed.

**Fix.** The test first pauses the idle follower until one scrub has passed. The next waits ten times as long as that took, about 30 s, which is enough for the lag at over 220 entries a second. A slower machine still has the race. The assertions, the lag and the timeouts
are unchanged. Both cases passed ten times beside a build.

**Tried first.** Letting the follower catch up after the scrub failed every time, also with a lag of 14,000: it caught up from a snapshot, and got no second one. etcd probably keeps its log for a while after sending one.
