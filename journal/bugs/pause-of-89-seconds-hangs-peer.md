# A peer that was paused for 89 s during a handshake spun for good

**Found by** an outside tester, a model: 9 of 60 real peers after a SIGSTOP of 89.1 s.

**Cause.** The cookie had waited in the socket. `handle_link_writable` then sent each queued transmission until none was queued. The first send found that the link had been silent for over 89 s, reset it, and queued the
transmission again. The simulator dropped a frozen host's datagrams, so it never got there.

**Fix.** The loop ends once the link is not writable. A cookie that is older than `link_cookie_period` is ignored, since the responder may refuse it.

My first fix was the loop alone. The test, which tries every pause up to two minutes, then failed at 18.5 s: the stale cookie gave a round-trip sample of 3 s and was refused, and the next request timed out before its first retransmission.

**Elsewhere.** I read the loops over timers and queues in `link`, the lookup resolver, the fence runner, the roster service, the notifier and the witness's download. Each removes an entry or moves it into the future.

**Test.** `LinkTest.PauseOfAnyLengthDuringAHandshakeEndsInAWorkingLink`. Every other frozen host of the harness now keeps up to 256 datagrams. At first all did; a review found that this removed the sleeping machine from every scenario.
