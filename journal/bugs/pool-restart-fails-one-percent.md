# A restart of every supernode fails about 1% of the calls around it

## Problem

`test_restart_of_every_supernode_fails_few_calls` began as an expected failure: 6 to 13% of the calls failed, against a bound of 1%. After
[cold standbys](../decisions/cold-standby.md) it passed on its one seed, and the mark was removed. The bug was reduced, but never fixed: that pass was luck.

The run is deterministic (one to three threads gave the same history), but it has 189 calls and so allows one failure. An unrelated change of the random stream made it two.

| `split-group-presence`, 1,000 clients, 50 s, 8 seeds, at 66538768 | Failed calls | For one seed | Seeds above 1% |
|---|---|---|---|
| As shipped | 17 of 1,620, 1.05% | 0 to 2.0% | 5 |
| `policy.cold_standby=false` | 25 of 1,617, 1.55% | 0.9 to 2.3% | 7 |

The failed calls were dialled between 3.3 s before the first death and 1.2 s after it. Most had rung, needed a relay, and had audio 1.3 to 4 s after the answer instead of 1 s.
On the test's seed only two candidates had promoted themselves after 7 s, and a tenth of the 700 clients had no new supernode 2.5 s after the last death.

## Why it is open

A reliable pass needs about 0.3%. Two changes were tried on the test's eight seeds, and reverted. A change of the random stream alone moves the sum by about ten calls.

| Version | Failed calls, of about 1,610 | Worst seed |
|---|---|---|
| The parent of [the send budget](../decisions/send-budget.md) | 20, 1.24% | 4 |
| With the budget | 25, 1.55% | 6 |
| "Try probing the attachments when a call finds no relay" | 21, 1.30% | 6 |
| "Try pinging every 200 ms at every client" | 17, 1.05% | 5 |

The second makes every client notice the loss as early as a cold standby does, at a cost that no product could pay, and still misses the bound. So detection is not the main obstacle.
With the budget, the first replacement served 0.8 to 1.2 s after the first death on seven seeds. Most failed calls were ringing then, and were answered within 2 s of that death.
Their ends attached after 1.3 to 3.5 s, and the answer allows 1 s. Such a call needs a relay that is reserved outside the pool before it fails. That was not built.

## Tests

Both pool the calls of the old seed and seven more. The bound of 1% is an expected failure again. It is not strict, because the mean lies at the bound.
`test_restart_of_every_supernode_fails_at_most_two_percent` guards what was gained. It would not notice the loss of cold standbys alone.
