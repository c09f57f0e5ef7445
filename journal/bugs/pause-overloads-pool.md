# A pause of 10 s overloads a pool on shared CPU for minutes

**Found by** an outside tester, a model. 5,500 clients run on one core, and the eligible peers are paused for 10 s. From 60 to 120 s later, 96% of the calls fail. The result depends on the core's speed.

**Cause.** Each detached client keeps up to 15 attempts open. The pool grows from 28 to over 110, and the new members raise the index's traffic ninefold. `Election::evaluate_surplus` demotes only after 60 s, and slowly. The harness adds to it, because the kernel gives a process of 900 clients the CPU share of one peer.

**Fix.** The pool grew because the candidates had been paused too, and took their own late timers for its death. A peer now [ignores its timeouts after its own stall](../decisions/replacement-budget.md).

One run with the changes of the election alone, on a busy machine. The core had been 72 to 83% busy:

| | Before, by the tester | After | Target |
|---|---|---|---|
| Pool | 30 to 124 | 32 to 33 | 1.5 times |
| Failed calls from 60 s after the pause | 96% | 0 of 102, in 30 s | Under 1% |
| Saturated after the pause | 150 s | **55 s** | 30 s |

In those 55 s the supernodes took 70 to 90% of the core, and most clients waited 30 s to attach again. Two more runs, one with a kill, failed their calls before the trigger because the machine was overloaded.
They show only the pool: 30 to 30 after the pause, and 29 to 37 after the kill.

**Test.** `PromotionBudgetTest.PauseOfAllEligiblePeersGrowsThePoolByAtMostHalf`. Without the fix its pool grows from 15 to 65.
