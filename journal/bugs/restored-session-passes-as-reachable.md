# A restored session behind a NAT passed as reachable

`test_addresses[replica_tests_the_last_eligible_peer]` failed in 5 of 20 runs under load: the public peer never promoted itself. Its trace showed a pool of four, so another
peer had taken the role, and the only other eligible one is behind a cone NAT. I first suspected the promotion's probability.

Both had been killed before they stored a supernode. A restored session reports its role before its resume is granted, so the first round of dial-backs took the previous process's
supernodes for strangers, and the NAT still admitted them. Before sessions were restored, the grant had named them first.

A round now waits until the grant, or until the cache has a supernode. There is no deterministic test.
With the fix, the test passed 36 of 36 parallel runs.
