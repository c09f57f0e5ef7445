# `test_voter_verifies_the_database_that_the_leader_sends[True]` failed by chance

**Seen** once in `.ci/run`, beside other load. The follower logged `snapshot_verified`, caught up on 14,191 entries and served, while the test waited for the damaged record to arrive.

**Cause, in the test.** It pauses the follower's etcd until that lags by 8,000 entries. The replica's scrub resumes etcd about 8.5 s into the pause. If it then lags by over 5,000, the leader starts to send its database, and the test pauses it again at once.
That sound copy completes after the damage. The times and the count of entries fit; the transfer itself was not observed.

**Fix.** After a scrub, the test lets the follower catch up before it pauses it again, and counts only later snapshots. Its assertions and timeouts are unchanged. A scrub in the moment between the last poll and the damage can still cause it.
