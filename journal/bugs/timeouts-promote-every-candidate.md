# Timeouts everywhere promote every candidate

**This was the first fix. [One budget](../decisions/replacement-budget.md) has since replaced `PoolLossEvidence` and its tests.**

In a real run of `consumer-flash` whose machines ran out of CPU time, the pool grew for minutes, from 1,635 to 3,547 supernodes of 14 primary clients each.
In simulation, 35% loss and 0.5 to 3 s of extra delay at every host did the same: 2,000 clients went from 11 to 170 supernodes, and peers behind a NAT served untested.

## Causes

I had listed four causes from reading the code, with the repeated draw after a mass failure first. A trace of each promotion found two others, which made most of them.

| Cause | Share |
|---|---|
| A peer that knows no supernode serves at once if a client asks it. That assumed that clients remember only former supernodes, but they now cache candidates too | 49 of 61 promotions under loss and delay came from the empty pool, by this rule or its doubling rate; 12 from the draws |
| A restarted peer whose link came up late had timed out on the directory and the pool. The first client's request then proved its network, and it served | In `consumer-flash` with 6,000 clients and `--supernode-cpu 0.01`, 91 of 114 promotions after the restart were of peers that had no sample yet |
| The share of replacements is three times the supernodes per candidate, so each promotion raises it | It kept the pool growing once the first two were fixed |

## Fix

`PoolLossEvidence` classified each suspected loss. The directory does not know how many sessions are online, so it reports the supernodes' primary clients.

| Variant; each adds to those above | Promoted of 60 candidates under loss and delay, seeds 3 to 5 | Starved `consumer-flash`: failed calls of 85; time to callable, p95 |
|---|---|---|
| Before | Seed 3: 61, with untested peers | 21; 26 s |
| A sparse pool or a late directory leaves only the selected replacements | 33, 24, 26 | 21; 27 s |
| Timeouts before the first datagram do not count; replacements follow the clients' count | 29, 26, 26 | **42; 93 s** |
| No count while a quarter of the supernodes have no free slot | 29, 26, 27 | 20; 41 s |
| A candidate's prompt answer confirms a loss too; the unconfirmed rate is a third | 29, 22, 15 (seeds 6 to 8: 17, 28, 30) | Not run |
| A sparse pool is never empty; a new replica counts as soon as most have reported | 22, 19, 18 (15, 21, 16) | Not run |

**Wrong guess.** I took the growth of a starved pool for the bug. The third row bounds it, and doubles the failed calls: each supernode brings its own processor, so promotion is the cure. In the real run they all shared 280 saturated cores, and
no rule that a peer can evaluate tells those cases apart. That run was not repeated, so it is not shown that it would now recover.

**Cost.** If the directory is silent, no other candidate answers and the draw has not selected a lone candidate, it now serves after about 45 s on average, by calculation, instead of at once. A sparse pool that dies is replaced by a fifth of the
candidates, and by the others only through gossip or after the directory's 15 s. `split-group-presence` with 1,000 clients failed 17 of 1,619 calls on eight seeds, against 17 of 1,620 before.

**Limit.** Without any answer of the directory, lasting timeouts still promote every candidate within about 90 s.

## Tests

`test_timeouts_everywhere_promote_at_most_half_of_the_candidates` was the expected failure, and is otherwise unchanged. `RestartedPeersWhoseLinksComeUpLateDoNotTakeALivePoolForEmpty` fails without its rule. `PoolLossEvidenceTest` has the thresholds.
