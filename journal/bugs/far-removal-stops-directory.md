# `remove-replicas` soon after the round trips rose stopped the directory

**Found by.** A model, as a tester.

**Symptom.** All round trips of three replicas rose to 0.5 s, and `remove-replicas --keep 1` ran while replica 0 rejoined. The command
timed out, and the leaving replicas won and lost elections without end. With five replicas it only timed out. No write was lost.

| Cause | Fix |
|---|---|
| The majority for a short timeout came from the count, which was already 1, so no member was paused or stopped | It is at least a majority of the participants. No member is replaced while one of them is beyond the count, since the last two voters need each other |
| A leaving leader must transfer its leadership, which etcd abandons after the leader's timeout | A leader whose timeout is short for its longest round trip is paused during any transfer |

Stopping the leaving leader was rejected: the next leaving one would win the election, and its stop would end the quorum.

**Test.** The tester's script failed before the fix. It now holds at 0.5 s (the command took 15 s) and 0.85 s (32 s), and with five
replicas at 0.6 s (24 s), once each. It takes a minute, so the project has only the policy's tests,
`VotersAtACountOfOneArePausedButNotReplaced`, which fails with the old majority, and `DistantLeaderIsPausedUntilItsTransferEnds`.

**Cost.** Such a transfer delays the leader's messages for up to three round trips.
