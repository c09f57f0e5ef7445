# How fast candidates promote themselves

## Problem

A candidate must choose a promotion probability without knowing how many other candidates there are
(6 per supernode in the reference scenario, 600 at the start of a cold start). Too low starves the
pool; too high overshoots, because gossiped loads are seconds old.

## Rule

A supernode tells each candidate the time since any candidate last asked it, and the candidate
promotes with probability `deficit * interval / T`. The intervals add up to real time, so the number
of candidates cancels. Refused clients are counted the same way: each reports the time since its own
last request. A fixed probability per round was rejected without being built, since its gain would
vary a hundredfold between those two cases.

## Measurements

`simulate scenarios/cold-start.toml`, shortened to 70-100 s except for the first 20,000-client row,
one run each. The ideal pool is 25 at 5,000 clients and 100 at 20,000. Other modules changed between
the 20,000-client runs.

| Version | Clients | Callable p95 | Amplification | Final pool | Overload exits |
|---|---|---|---|---|---|
| T = 8 s, demand measured by supernodes only | 5,000 | 27.9 s | 2.82 | 25 | 0 |
| With the three changes below, T = 8 s | 5,000 | 16.9 s | 1.82 | 25 | 0 |
| T = 4 s | 5,000 | 16.9 s | 1.80 | 26 | 2 |
| T = 2 s | 5,000 | 14.6 s | 1.65 | 27 | 3 |
| T = 8 s, demand measured by supernodes only | 20,000 | 30.5 s | 2.86 | 105 | 4 |
| T = 3 s, with the limits of supernode-congestion.md (seed 4) | 20,000 | 14.9 s | 1.81 | 123 | 0 |
| T = 4 s, the same (fdaf8f7) | 20,000 | 14.1 s | 1.83 | 116 | 0 |

The first version grew from a few seeds, doubling about every 5 s. Clients were reporting their demand
to the former supernodes in their caches, which ignored it. Three changes were made together and not
measured apart: former supernodes count that demand, the reachability verdict survives a reboot, and
any answer from the overlay postpones a client's request to the directory.

Wrong guess: that 8 s was needed against overshoot. At 5,000 clients even 2 s hardly overshot, and
that misled in turn: at 20,000, 3 s overshot by 23-27%. We chose 4 s, and raised the surplus threshold
from 0.8 to 0.85 so that such an overshoot is demoted.

## Quota ramp

With `lose_state = true` (3,000 clients), nobody has a history. The pool reached its size at 42 s, but
its quotas kept clients out until 78 s: callable p95 48.2 s. Running the ramp eight times faster while
clients wait gave 25.2 s. The ramp was later deleted: its ablation changed no metric (negative-control.md).

## The negative control

The naive policy cannot complete a cold start, so a run that also warmed up under it had collapsed
before its storm and showed nothing. These runs warm up under the default policy and switch 30 s
before the storm, with 5 contacts per user.

| Scenario | Clients | Naive | Default (50 contacts, shorter runs) |
|---|---|---|---|
| cascade | 5,000 | 77% of calls fail, 143 overload exits, no recovery | 0 of 65 calls fail, no overload exit |
| retry-flood, capacity scaled to the population | 3,000; default 5,000 | amplification 85, no recovery | 4.2 |
| flaky-pool | 5,000 | 10 of 23 promotions fail, each orphaning its clients | 0 of 12 |

The harness now makes that switch itself. A risk that we have not seen occur: after a short warm-up
some supernodes are still at capacity, and under the naive policy one more arrival would make them quit.
As a control, `cascade` without its event was simulated under the naive preset (20,000 clients, 60 s):
0 of 161 calls failed and no supernode quit. So the storm causes the collapse, not the switch. The
switch does favour the naive policy: it inherits a pool that the default policy elected and balanced.
