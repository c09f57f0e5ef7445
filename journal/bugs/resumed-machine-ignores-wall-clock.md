# A replaced session answered after a pause of its virtual machine

**Found by** an outside tester, a model. The guest was given the time, which [should have ended the ring](K14.md).

**Cause.** `ForwardingObserver` did not forward `read_wall_clock_offset`, so every component of a real peer read the default of 0. The earlier test gave its components an observer directly.

**Fix.** It forwards that. The functions are now pure in `ObserverInterface`, and a `static_assert` refuses a decorator that omits one. The other decorators were read: `MemoizingSuite`, `UplinkScheduler`, `AsyncStateStore` and the broadcast hide no function of their target.

**Cost.** A forward step of the wall clock now really shortens a ring's permit, and one of over 3 s ends the ring.

**Test.** `MissedCallTest.RingEndsWhenTheWallClockShowsAPauseOfTheMachine`, on a whole peer.
