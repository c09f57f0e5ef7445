# The replacement of short election timeouts left no spare voter

**Found by.** A model, as a tester.

**Symptom.** After all round trips of five replicas had risen to 0.7 s, two replicas rejoined at once for about 90 s. One
crash then stopped the directory until that replica restarted. No write was lost. The leader was never replaced: each
transfer ended with `Deadline Exceeded`.

**Cause.** A member stopped whenever a bare majority remained. And etcd abandons a transfer after the leader's election
timeout, which here is shorter than the round trip in which the successor acknowledges the last entry.

**Fix.** A member stops for its timeout only while every other replica votes, including absent ones and those that are
being added or removed. A leader that has requested one transfer in vain stops too.

Every other place that gives up a vote was read:

| Place | With another voter out |
|---|---|
| No lasting leader for 10 s | Had the same mistake, if only the own member lacked the leader. It now waits, unless nobody leads |
| A pause | Keeps the vote, and begins only when no voter has a leader |
| A lower count | Waits for each remaining replica, and removes stopped members first |
| `MemberWatchdog`, `DataWatchdog` | Stop a voter only if it has no quorum, no longer answers, or its generation is unusable |
| A damaged log | Unchanged: it stops while the others have a quorum. Its acknowledgements are no durable copies, so waiting would trade writes for availability |

With three replicas, each replacement leaves two voters, as a restart does.

**Test.** In `election_timeout_test.cpp`, `MemberKeepsItsVoteWhileAnotherOfFiveRejoins`,
`MemberKeepsItsVoteWhileAnotherOfFiveIsRemovedAsAbsent`, `MemberKeepsItsVoteDuringAnAddition`,
`MemberThatAloneLacksTheLeaderKeepsItsVoteWhileAnotherRejoins` and `LeaderStopsAfterAFailedTransfer` failed before the fix.

**Cost.** While a replica is down, the others keep their short timeouts, and their elections rely on pauses. Replacing the
leader may cost one election.
