# An election timeout that was too short for the round trips stopped the directory

**Found by.** A model, as a tester.

**Symptom.** No write succeeded after an election, if the round trips had grown to 540 ms, or if a replica 400 ms away
had been down when the others started.

**Cause.** etcd fixes the timeout at a member's start. A member whose timeout is shorter than the round trip wins
elections first, and resigns before any acknowledgement arrives.

**Fix.** `runtime_dir` keeps the last round trip to each replica. A member whose nearest majority is farther than two
thirds of its timeout is replaced: one at a time while a voter is spare, or after 10 s without a lasting leader.

**One slow link, then a crash.** If only one replica's link slows down, the near ones keep their timeouts, because [replacing them caused
outages](slow-follower-link-stops-healthy-voters.md). If one of them then died, the remaining two elected no lasting
leader. The near one cannot be replaced without the third, and usually has the longer log, so it has to win. etcd counts
ticks, and misses those of a pause. So while such a member has no leader, and for one adequate timeout after it gets one, the
supervisor stops it for an eighth of that timeout in each pass of its loop. A pause is always safe for Raft. A leader whose
heartbeats are answered steadily needs no longer timeout.

At first a near replica ended the pauses as soon as it had restarted, although it had no vote. A model, as a tester, found
that. Only voters count now, and `NearReplicaWithoutAVoteEndsNoPause` failed before.

**Test.** `test_near_and_distant_replica_serve_without_the_third` and
`test_directory_serves_after_the_round_trip_has_grown` fail at ff51f76.
`test_slow_link_carries_the_quorum_after_a_crash` failed before the pauses, with five of five writes failing in 20 s.

**Cost.** A rejoin of each such member, the file `round-trips`, and a new field. At a round trip of 540 ms, each
message of a paused member waits up to 0.2 s, until 1.6 s after the election.
