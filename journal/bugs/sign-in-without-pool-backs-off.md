# A client that signs in without a pool is late to find the next supernode

**Found by** a model, as a tester: 12.5 s after a supernode served.

## A new session after a loss (fixed)

**Cause.** For a minute after a client's last attachment, the pool's size limits its back-off from the directory. Each sign-in
ended that minute.

**Fix.** It outlasts the session. The lost pool served this process, so the bound on the request rate still counts it.

**Test.** `ClientsThatSignInAgainAfterTheLossFindANewSupernodeWithin5Seconds` failed before. On real processes, with a new supernode
20 s after the sign-ins, six clients needed 8.0 to 16.2 s before, and 0.5 to 1.5 s after.

## A process that has had no attachment for a minute, or none at all (fixed for small networks)

Its delay doubled from 6 s to 48 s, so it could be late by about as long as it had waited.

The limit is safe only because a pool's size bounds the clients that it served. Nothing bounds those that it never served: a grant
reports the same empty or small pool in a network of ten clients and in the cold start of 8 million. With a limit of 3 s, whose mean
delay is 2.25 s, those would send 3.6 million requests a second, against 220,000 now.

**Fix.** A reply that names no supernode states a limit of the back-off: 10 ms for each stored session, which the client keeps between 3 and 48 s. A failed request ends that limit.
So a network of up to 300 sessions asks every 2.25 s, one of over 4,800 as before, and the limit adds at most about 130 requests a second.

**Cost.** `Pool` has a new field, which an older client ignores. In a large network the wait is unchanged, and a client's first delay is still 3 to 6 s.

**Tests.** `PoolLossTest.ClientsThatStartWithoutAPoolFindItsFirstSupernodeWithin5Seconds` was the expected failure, in which 2 of 20 did.
`SupernodePoolTest.EmptyPoolStatesABackOffForTheNumberOfSessions` covers the directory. `ExpectedFailureClientsOfALargeNetworkWithoutAPoolFindItsFirstSupernodeWithin5Seconds` shows what remains.
