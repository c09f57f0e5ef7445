# After a resize, `confirm-network` accepts a minority

**Found by** an outside tester, a model. It reports a majority for 2 of 6 replicas after a growth from three, and for 0 of 3 if only removed replicas have loaded the file.

**Cause.** Without a quorum, `Redirector::refresh_view` leaves `replica_count` 0, and `confirm_network` uses the outdated count of the operator's copy. It also counts replica indices at or above the count.

**Fix.** It needs a majority of each count that a replica states, and counts only the indexes below that. If none states one, it needs a majority of every count from three up to the number of addresses in either file.

**Cost.** While no replica states a count, it can refuse a true majority: replicas 2, 3 and 4 of five, which might be one of three.

**Test.** `test_removed_replicas_confirm_no_configuration`. The case without a quorum has only the tester's script.
