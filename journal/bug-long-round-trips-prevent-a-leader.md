# At round trips of 0.85 s, the directory long had no leader

**Found by.** A model, as a tester, once: no leader for 55 s. That run's logs were not found, so its cause is not certain.

**Symptom.** After all round trips rose from 0 to 0.85 s, three and five real replicas had no leader for 17 s, lost it again
during the first replacement, and formed a generation. The longest time without a write was 31 s in both runs.

| Cause | Fix |
|---|---|
| The pauses began only once the minimum of the last 10 to 20 s had risen | They also follow the shortest of the last three round trips. Replacements still wait for the minimum |
| An admission takes seven round trips and had 3 s, so it was repeated on a follower. etcd 3.4.23 repeats a linearizable read every 500 ms, and a follower's Raft loop blocks for 1 s on the third answer (`timed out sending read state`). A leader with a short timeout then resigned | The timeout includes seven round trips |
| A member that has just rejoined makes such reads too, while the next one stopped | The next one waits 5 s |
| A status connection was replaced after three polls of 1 s, but its handshakes and first request take four round trips. Above about 0.75 s, replicas never connected. The testers' proxies hid this, because they do not delay TCP's handshake | A new connection has six polls |

Replacing linearizable reads by transactions that write nothing would avoid the stall. It was not built: a proposal that
an election drops waits out its timeout, which would slow every failover.

**Test.** `test_replicas_connect_although_the_handshakes_outlast_three_polls` failed before the fix.
`MemberIsPausedButNotReplacedForRecentRoundTrips` and `MemberKeepsItsVoteWhileAnotherOfFiveRejoins` cover the first and third
rows. The admission's timeout has only the runs on real processes: with TCP's handshake delayed too, there was a leader
after 5 s, no formation, and at most 8 s without a write, when the leader itself was replaced.

**Cost.** A rejoin at that distance takes 30 s. A status request still has 1 s, which is the limit of the round trip.
