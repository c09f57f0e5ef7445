# One follower's slow link made the healthy voters stop

**Found by.** A model, as a tester.

**Symptom.** With a round trip of 700 ms to one follower, a healthy replica stopped its member, and there was no quorum
for 15 s, or for good if the link failed meanwhile. No release has this bug.

**Cause.** [An earlier fix](stale-election-timeout-stops-directory.md) compared the election timeout with the round
trip to the farthest replica, and took that replica for the spare voter.

**Fix.** Only the nearest reachable majority counts, so only the member behind the slow link is replaced.

**Test.** `test_slow_link_of_one_follower_stops_no_other_member` failed before the fix. The tester's script saw no
failed write in any of its five modes.

**Cost.** The limit that the earlier entry states.
