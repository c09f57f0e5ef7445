# One budget for the promotions that rest on timeouts

## Problem

After a pause of 10 s, a pool on one shared core grew fourfold, and the new members' presence traffic kept that core saturated. [An earlier fix](../bugs/timeouts-promote-every-candidate.md) had classified each
suspected loss, but kept three draws that repeat at every tick or alarm. Repeated independent draws select everyone.

## Design

[The manual](../../docs/supernodes.md#promotion) has the rules, and `ReplacementBudget` and `StallDetector` the code.

| Question | Answer |
|---|---|
| Was this process itself paused or starved? | Then its timeouts, and the waiting times that piled up, count for nothing for three times the delay |
| Who promotes on a timeout? | The candidates whose rank is below a share. Only answers renew a rank |
| How many is that? | 1.5 for each needed supernode. The former 3 assumed that a third of the candidates are qualified, which holds on consumer links only |
| How does a candidate count the qualified ones? | A supernode already tells it the time since any candidate last asked. Over its own interval, that is the supernodes for each qualified candidate. No message changed |
| When do waiting clients not count? | When over 8 supernodes hold under a quarter of their target. [The run of 300,000](../results/time-at-full-size.md) had 7 to 22% |

Deleted: the three classes of loss, the check for prompt answers, the repeated draw after a mass failure, the second doubling rate, and the share's floor of 0.2.

## Measurements

"Before" is the same code without these changes; for `flash-storm` it also lacks unrelated ones. "After" was measured before the last one or two corrections below. Simulations ran on one thread, with `--no-history`.

| Run | Before | After |
|---|---|---|
| `PromotionBudgetTest`: all 80 eligible peers pause for 10 s; peak of a pool of 15 | 65 | Within the test's bound of 22 |
| The same: three pauses of the serving ones | 80 | Within 45 |
| 3,000 clients, `suspend` of the serving supernodes for 10 s, seeds 1 to 3: peak over the initial size | 3.7, 2.9, 4.2 | 2.6, 2.3, 2.0 |
| The same: failed calls of about 420 | 0, 2, 0 | 1, 1, 1 |
| 2,000 clients of which 10% are eligible, 45 s of 35% loss and 0.5 to 3 s of delay, seed 1: pool | 15 to 58 | 12 to 36 |
| `cold-start`, 5,000 clients, seeds 1 and 2: callable, p95 | 5.1, 5.4 s | 6.5, 6.0 s |
| `flash-storm`, 5,000 clients, seeds 1 to 8: failed calls of about 4,800 | 8 | 8 |
| The same: runs whose presence lagged by over 60 s | 0 | 1, by 63.5 s |
| `total-pool-loss`, whole, seed 101: failed calls; orphans, p99 | [0.50%; 3.9 s](cold-standby.md#results) in an older version | 0.29%; **4.001 s**, against a bound of 4 s |

A pause of only the serving supernodes must at least double the pool: until they return, nobody can tell it from their death. [The run on one real core](../bugs/pause-overloads-pool.md) pauses the candidates too.

### A pool that is short of CPU time

3,000 clients with `--supernode-cpu 0.01`, no event, 1,200 s. On seed 1 the pool of 16 had jumped to 70 and to 41, and 0.64% of the calls failed. I had blamed demotion, which ignores CPU time. A trace of one such jump showed that
all its promotions were false mass failures. With the budget, the pool stayed at 16 on seeds 1 and 2, and 1 of 3,681 calls failed. With a share of 0.008 it jumped once, to 38, and presence lagged by 72 s.

Demotion still ignores CPU time, and no change of it was built. On shared cores, demotion is what ends the overload, and a supernode's queue delay is the same in both cases.

## What failed

| Variant | Result |
|---|---|
| The rank also binds a restarted peer, and the demand that a former supernode measures itself | `cold-start`: callable after 10.5 and 8.7 s. The directory still lists the dead, and their falling count of clients made the share 10 to 20% |
| The whole share at each repeated report of a mass failure | `flash-storm`: presence lagged by over 60 s in 4 of 10 runs, by up to 74 s. In the one that I traced, the late watchers shared one early replacement. Each report halves the required uplink, so the later ones now select only ranks below 0.2. That this was the cause is not proven |
| A rank is renewed only at half of the target | A pool at its minimum size never gets there, so its second loss found no replacement for 11 s. `PoolIsReplacedAgainHoursLater` showed it |
| Needless replacements leave after 15 s, with a time constant of 10 s: "Try demoting needless replacements within seconds" | After the `suspend`, the pool ended at 18, 19 and 23 instead of 34, 31 and 27. But each supernode's control traffic averaged 275, 245 and 266 kbit/s instead of 177, 185 and 231, so the pool sent no less. The replacements hold the clients, which must move again |

Not tried: letting the returning supernodes, which are empty, leave instead.

## Costs

- If the pool dies while the candidates are paused, they replace it up to 30 s after they resume.
- A second loss within 30 s, or within 5.5 minutes in a pool below half of its target, may find no replacement. A detached client then promotes one after 6 s or more.
- Supernodes whose own CPUs carry under a quarter of the target get no further help. The starved `consumer-flash` of the earlier fix was not repeated with the budget.
