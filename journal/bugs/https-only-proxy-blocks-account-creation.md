# Behind a proxy that allows only port 443, a third of new peers could not create an account

**Found by** a tester, a model, with tinyproxy and one of three replicas on port 443. Unattended peers, which create first, never signed in.

**Cause.** The schedule tries TCP in three steps, each at one replica, and never at the first, random one. Only `sign_in` searched all replicas.

**Fix.** The fifth step of a creation or reset goes to every replica, over both protocols. It follows four unanswered steps, so an answering directory sees no more load.

**Test.** `AccountCreationTest.FindsTheOnlyReplicaThatIsReachableOverTcp`; 28 of its 60 creations failed without the fix.
