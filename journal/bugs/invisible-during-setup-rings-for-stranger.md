# A stranger's call rang after `invisible` was acknowledged

**Found by** an outside tester, a model. A paused directory delays the permit of a stranger's call. The callee chooses `invisible` meanwhile, and rang 1.5 s after that reply.

**Cause.** Only `CallManager::accept_invite` screened a caller.

**Fix.** `IncomingCall` screens it at each step of the setup. A caller that no longer passes gets no ring, no `busy` and no address, and its dial times out. The setup is not ended at once, because a contact with a reused name passes after the directory's confirmation.

**Tests.** `InvisibilityTest.StrangersCallInSetupDoesNotRing`, and `MutualContactsCallInSetupRings` as its control.
