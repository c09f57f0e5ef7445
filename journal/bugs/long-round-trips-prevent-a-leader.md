# At round trips of 0.85 s, the directory long had no leader

**Found by.** A model, as a tester, once: no leader for 55 s. That run's logs were not found, so its cause is not certain.

**Symptom.** After all round trips rose from 0 to 0.85 s, three and five real replicas had no leader for 17 s, lost it again
during the first replacement, and formed a generation. The longest time without a write was 31 s in both runs.

| Cause | Fix |
|---|---|
| The pauses began only once the minimum of the last 10 to 20 s had risen | They also follow the shortest of the last three round trips. Replacements still wait for the minimum |
| An admission takes seven round trips and had 3 s, so it was repeated on a follower. etcd 3.4.23 repeats a linearizable read every 500 ms, and a follower's Raft loop blocks for 1 s on the third answer (`timed out sending read state`). A leader with a short timeout then resigned | The timeout includes seven round trips |
| A member that has just rejoined makes such reads too. Each then outlasted its 2 s behind the previous one's stall, and was repeated without end | A member that starts at over 400 ms commits a transaction that writes nothing, and then reads locally. The next member waits 5 s |
| A status connection was replaced after three polls of 1 s, but its handshakes and first request take four round trips. Above about 0.75 s, replicas never connected. The testers' proxies hid this, because they do not delay TCP's handshake | A new connection has six polls |

The wait of 5 s alone was tried first. In one of two runs of three replicas the stalls outlasted it, and a formation followed:
32 s without a write. Near members keep etcd's reads, which need no sync and are repeated after an election.

**Test.** `test_replicas_connect_although_the_handshakes_outlast_three_polls` failed before the fix.
`MemberIsPausedButNotReplacedForRecentRoundTrips` and `MemberKeepsItsVoteWhileAnotherOfFiveRejoins` cover the pauses and the
wait, and `DistantMemberReadsThroughTheLogWithoutWriting` the reads. The admission's timeout has only the runs on real processes:
with TCP's handshake delayed too, there was a leader
after 5 s, no formation, and at most 12 s without a write, when the leader itself was replaced.

**Cost.** A rejoin at that distance takes 30 s. A status request still has 1 s, which is the limit of the round trip.
