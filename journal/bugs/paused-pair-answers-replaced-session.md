# A replaced session answers a caller whose machine was paused with it

**Found by** a model, in [the design of the answer's permit](../decisions/answer-permits.md#the-callers-clock-as-built). **Open.**

Both machines are paused with all their clocks during a ring, and the user logs in elsewhere. If no refusal arrives within 0.7 s of the `answer`, it succeeds by the caller's clock.

## Why it needs a trade

Until a source of permits replies, both ends have exactly the inputs of a run without a pause. So a design either connects the replaced session, or makes every answer wait for that reply.

## The attempt

The commit "Try connecting both ends only by a fresh permit" does the second, and passes the expected failure. It was reverted.

The simulation had the links of `consumer-outage`, 1,500 clients and 30 calls a user-hour for 150 s. The directory was away for 120 s of those.

| | Failed calls of about 1,600, seeds 1 to 3 |
|---|---|
| The caller's clock | 1.07%, 0.56%, 0.25% |
| Only a fresh permit | 5.64%, 3.31%, 1.56% |

The added failures are audio after over 1 s: witnesses take two round trips, and the callee's audio a further half. Thirteen tests of the answer's latency and datagrams failed too. Every outage would pay that, for a case that needs two paused machines and a login within one ring.

Making only the callee wait was not run. The caller would still connect and hear the replaced session, and a call would end because nobody has answered.

**Test.** `PausedMachineTest.ExpectedFailureReplacedSessionCannotAnswerACallerThatWasPausedWithIt`.
