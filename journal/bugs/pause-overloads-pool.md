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

In those 55 s the supernodes took 70 to 90% of the core.

**It is not fixed for a core without idle time.** Four more runs shared the machine with a load of 70 to 150 on 32 cores, and the hypervisor had taken 13% of that core since the boot. Three failed their calls before the trigger.

| Trigger | Clients' retransmission budget | Before the trigger | Pool | Calls |
|---|---|---|---|---|
| Pause | Yes | 2 of 59 calls failed | **30 to 70** | **Still failing at the end, 90 s later** |
| Pause | Yes | Overloaded | 30 to 33 | Succeed after 70 s |
| Pause | No | Overloaded | 30 to 30 | Still failing at the end |
| Kill | No | Overloaded | 29 to 37 | Succeed after 70 s |

In the first, the processes got only 66 to 90% of the core for most of the minute after the pause, and the shards 10 to 25%. The growth began 30 s after the pause, when the candidates trusted their timeouts again. Its size fits the budget of 1.5 replacements
for each supernode, but it was not traced.

**Test.** `PromotionBudgetTest.PauseOfAllEligiblePeersGrowsThePoolByAtMostHalf`. Without the fix its pool grows from 15 to 65.

## With all budgets

The tester's script ran twice on 658e72a8, beside a build and tests. The pool stayed at 32 and at 29, and the core was saturated for 50 s after the pause in both. In the first, 0 of 181 calls failed a minute later.

**What stands in the way of 30 s.** The pause outlasts the 9 s after which a client gives up its supernodes, so most clients attach again and republish their presence. `perf` over those 45 s gave the eligible peers 71% of the core, and the shards 20%:

| Work | Share of the core |
|---|---|
| Sending datagrams | 18% |
| The presence index, half of it signatures | 14% |
| Handshakes at the peers, of which a client makes nine | 9% |
