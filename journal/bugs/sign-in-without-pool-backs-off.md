# A client that signs in without a pool is late to find the next supernode

**Found by** a model, as a tester: 12.5 s after a supernode served.

## A new session after a loss (fixed)

**Cause.** For a minute after a client's last attachment, the pool's size limits its back-off from the directory. Each sign-in
ended that minute.

**Fix.** It outlasts the session. The lost pool served this process, so the bound on the request rate still counts it.

**Test.** `ClientsThatSignInAgainAfterTheLossFindANewSupernodeWithin5Seconds` failed before. On real processes, with a new supernode
20 s after the sign-ins, six clients needed 8.0 to 16.2 s before, and 0.5 to 1.5 s after.

## A process that has had no attachment for a minute, or none at all (open)

Its delay doubles from 6 s to 48 s, so it can be late by about as long as it has waited.

The limit is safe only because a pool's size bounds the clients that it served. Nothing bounds those that it never served: a grant
reports the same empty or small pool in a network of ten clients and in the cold start of 8 million. With a limit of 3 s, whose mean
delay is 2.25 s, those would send 3.6 million requests a second, against 220,000 now. A fix needs the directory to state a delay from
its own load, which is a change of the protocol.

**Test.** `PoolLossTest.ExpectedFailureClientsThatStartWithoutAPoolFindItsFirstSupernodeWithin5Seconds`: 2 of 20 do.
