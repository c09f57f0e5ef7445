# Clients ignored a restarted supernode, even if it was the only one

**Found by** a model, as a tester. One of two supernodes restarted gracefully, and the other stopped 3 s later.
All clients were uncallable for 20 s, and every relayed call ended.

**Cause.** A client that was asked to leave a supernode excluded it for 30 s, even with no attachment left. One that
had not answered was likewise excluded for 5 s, so a pool of one was found up to 5 s after its return.

**Fix.** A deferral has two times. What the client has concluded by itself (a drain, a timeout, failed forwarding
checks) only *deprioritizes* a supernode: it is tried after all others, and only while the client has no healthy
attachment. A retry time that the supernode has assigned in a refusal still excludes it. An admission erases both.

Cancelling the deferral when the directory names the supernode was rejected: the first request to the directory comes
3 to 6 s after the loss, the handover lasts 2.5 s, and the directory recommends supernodes that forward nothing.

**Tests.** `DeferralTest.ClientsMoveToARestartedSupernode*`, `RollingRestartLeavesEveryClientCallable` and
`ClientsReturnToTheOnlySupernodeSoonAfterAnOutageOfAnyLength`.

**Cost.** A client without a healthy attachment may waste an attempt on a supernode that still drains. The search's
back-off paces those attempts as before.

**Run.** All four tests failed without the fix. The tester's script holds: no call ended, and the longest silence was 1.6 s.
