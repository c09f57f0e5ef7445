# A replaced session answered after a pause of its virtual machine

**Found by** an outside tester, a model. The guest was given the time, which [should have ended the ring](K14.md).

**Cause.** `ForwardingObserver` did not forward `read_wall_clock_offset`, so every component of a real peer read the default of 0. The earlier test gave its components an observer directly.

**Fix.** It forwards that. The functions are now pure in `ObserverInterface`, and a `static_assert` refuses a decorator that omits one. The other decorators were read: `MemoizingSuite`, `UplinkScheduler`, `AsyncStateStore` and the broadcast hide no function of their target.

At first any large forward step then ended a ring, and `test_wall_clock_step_affects_no_sign_in_back_off_or_expiry` failed. So a ring whose permit only a step has voided asks for a new one at once, and waits 0.3 s for it. With 0.4 s, the tester's script saw the ring at its check after 0.5 s in 3 of 10 loaded runs.
No ring starts on such a permit, and an `answer` in that time ends the call.

**Cost.** A replaced session rings for up to 0.3 s after it notices such a pause. A step ends the ring of a callee whose permits take longer.

**Test.** `MissedCallTest.RingEndsWhenTheWallClockShowsAPauseOfTheMachine` and `RingOutlastsAStepOfTheWallClockOnlyWithANewPermit`, on a whole peer.
