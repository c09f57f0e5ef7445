# The first sign-in after a restart of all replicas missed its deadline

## Problem

`test_power_loss_with_a_faulty_seed_source[write]` failed once in CI: a password sign-in got `unavailable` from a replica that served.
Twelve parallel loops reproduced it in 1 of 96 runs.

The power loss had taken every stored exact log clock. The manual says that the replicas then wait 3 s and start a new era. But only batches
advance that wait, and an idle replica commits one a second. So the era began after 4 s, and the others learnt its clock after 5 s. The test
usually passed because the sign-in's own requests made batches at the first replica to start. It failed when that replica started about a second after the others.

## Options

| Option | Result |
|---|---|
| Repeat the sign-in in the test | Rejected: users would still wait 5 s, where the manual says 3 |
| Shorten the search | Rejected: it must span two heartbeats of a replica that has an exact clock |
| **Heartbeats every 200 ms while this replica or the latest batch lacks an exact clock** | Chosen. A joining replica also gets the clock in 0.2 s instead of 1 s |

`ClockEraTest` starts the last replica 0 to 2.85 s late. Before the change, the sign-in ran into its deadline of 4.5 s at the delays up to 1.8 s, at least. Now all 20 take under 3.5 s.

I first suspected the permit wait of 2.1 s after a checkpoint's download. The log's times ruled that out.
