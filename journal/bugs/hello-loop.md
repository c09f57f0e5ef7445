# Hellos keep slow supernodes overloaded for a minute

**Found** by a model that tested the limits of 0.3, in the simulator: 3,000 clients, `--supernode-cpu 0.02`, 0.6% eligible peers, and a `suspend` of every supernode for 12 s.
Most calls failed for a minute after it.

**Cause.** Each detached client sent about ten hellos a second. A supernode that is behind drops every handshake, but reading the hellos alone kept it behind, so no client could attach and stop.

**Fix.** [The send budget](../decisions/send-budget.md), whose entry has the cost.

| Seeds 1 to 3 | 0.3 | With the budget, and the other changes since 0.3 |
|---|---|---|
| Failed calls, of about 500 | 257, 217, 227 | 41, 31, 29 |
| Of those, dialled from 18 s after the pause's end | 142, 138, 130 | 0, 3, 3 |
| Longest presence lag | 126, 109, 113 s | 41, 48, 42 s |

The budget's first version alone lowered seed 1 from 262 failed calls to 35.

**Tests.** `SilentPoolTest` failed before the fix. `SendBudgetTest` has the bounds of the link layer. No test runs the whole loop.
