# The only reachable peer of a small network did not serve again after its restart

**Found by** a model, as a tester: with one public peer and six behind symmetric NATs, 3 of 7 runs left every call `unreachable`
for over two minutes.

**Cause.** While it was down, the others served untested. They had mappings to its address, so it alone reached them. It was
then attached, and saw a full pool.

**Fix.** A reachable or untestable peer serves once one client has asked it for 6 s without having any attachment
(`StarvationDetector`). A first version only for untestable peers still failed in 4 of 6 runs.

The same tester saw no supernode for 34 to 106 s after every supernode had changed its address, because each waited out the
back-off of a short term. A pool that the directory lists as empty now ends that back-off. This part was tested only in simulated time.

**Tests.** `OnlyReachablePeerServesAgainAlthoughItAttachesToAFirewalledOne` and
`OnlySupernodeServesAgainWithin20SecondsOfEachChangeOfItsAddress` failed before. With the public peer down for 25 s, the tester's script
recovered after 14 to 21 s in 8 of 8 runs; before, 3 of 4 took over a minute.

**Cost.** One client that claims to be detached can promote a peer of any reliability. `sharp-storm`, `pool-loss` and `cascade`
at 2,500 clients, seeds 1 to 4, gave the same metrics before and after.

## One client promoted every candidate

A model suspected it from the cost above. In simulation, one client that asked 60 candidates promoted all of them.

Among more than three candidates, a peer now draws once a minute, with the probability at which three of them serve.
`ClientThatClaimsToBeDetachedPromotesFewCandidates` failed before. If that many candidates all attach to firewalled supernodes, up to
5% of the draws promote none, and their clients wait another minute. Without candidates, a false claim still promotes every unproven peer.
