# One cut link blocked the formation

**Found by.** A model, as a tester.

**Symptom.** With the link between two of three replicas cut, a restart of the third stopped the directory, although
all three ran.

**Cause.** A member stopped for a formation, and a plan was made, only on statuses at first hand.

**Fix.** A replica that has been stopped for 5 s without seeing a leader adds the statuses that it has polled itself to
its answers, and forwards requests for a log's summary. Safety needs no direct link: plans name offers by nonce, and
`recovery.pml` already reads stale ones. A voter does not count one that it sees only through a relay, so it stops. A
participant that cannot reach the source checks and accepts the plan, but does not vote. Moving the leadership was
rejected: the connected replica's restart leaves no quorum wherever the leader is.

**Test.** `CutLinkTest` and `test_directory_serves_after_the_only_connected_replica_has_restarted` failed before the fix.

**Cost.** That outage still takes over 5 s. A path through two relays is not used. New fields in the replicas' messages.
