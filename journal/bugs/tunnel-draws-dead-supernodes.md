# A first tunnelled request can miss every supernode that has a directory

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Clients reached no replica, and all their attachments lacked the directory. With 8 dead and 3 working supernodes
in the cache, the first write failed for 44 of 96, against 27 of 96 before [the draw
changed](renewal-tunnels-only-through-isolated-supernode.md). Without dead ones, it failed for 3 of 24 either way.

**Cause.** A request has three tunnel steps, and only attachments report whether they reach the directory. Among the others
the draw is uniform.

**Fix.** None: it is open. The earlier draw, which took deferred entries last, stranded a site for good. This failure ends at
the first success, whose tunnel is then preferred.

**Test.** `ExpectedFailureFirstTunnelledWriteFindsTheSupernodeWithADirectory`. It has no dead supernode, and so shows the
limit of three steps, not the difference between the draws.

**Cost.** None.
