# `remove-replicas --keep 1` never ended if only replica 0 had become distant

**Found by.** A model, as a tester.

**Symptom.** The round trips to replica 0 rose to 0.5 or 0.8 s, while replicas 1 and 2 stayed near each other. The command timed out.
Since the [previous fix](far-removal-stops-directory.md), the leader also changed every 3 s without end. No write was lost.

**Cause.** A voter has no leader for one round trip between the successor's request for votes and its first heartbeat. Replicas 1 and 2
are a near majority, so their 300 ms timeouts never counted as short: they elected one of themselves, which transferred again.

**Fix.** While a reduction removes participants, a member is also paused if all remaining voters are too distant for its timeout. In a
reduction the pauses begin when the own member has no leader, because distant statuses still show the previous one.

Counting such a timeout as short was rejected: that stops members, and a leaving one cannot rejoin.

**Test.** `LeavingMajorityIsPausedInTheElectionOfADistantSuccessor` and `DistantSuccessorIsPausedWhileStatusesShowThePreviousLeader`
failed before the fix. The tester's script takes over a minute. It now holds at 0.5 s (the command took 15 s), 0.8 s (23 s) and
0.95 s (28 s), and with five replicas (37 s), once each. Three removals 1 s after the rise took 31 to 40 s: the first four to seven
transfers timed out without a change of leader, presumably until `rtt_max` showed the rise.

**Cost.** During such a reduction, a paused member delays its messages until three round trips after each election.

**Mixed builds.** A model, as a tester, ran the removal at 0.7 to 0.9 s with replica 0 still at commit 945a53e. In 4 of 5 runs no write succeeded for about
70 s, and the command then succeeded. That case has no test.
