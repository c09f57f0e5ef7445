# A stranger's call rings after `invisible` was acknowledged

**Found by** an outside tester, a model. A paused directory delays the permit of a stranger's call. The callee chooses `invisible` meanwhile, and rings 1.5 s after that reply.

**Cause.** Only `CallManager::accept_invite` screens a caller. `IncomingCall` does not screen it again before the ring.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `PeerKnownIssueTest.ExpectedFailureInvisibleEndsTheSetupOfAStrangersCall` is expected to fail.
