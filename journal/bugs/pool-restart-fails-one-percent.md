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

A reliable pass needs about 0.3%. No change was tried.

## Tests

Both pool the calls of the old seed and seven more. The bound of 1% is an expected failure again. It is not strict, because the mean lies at the bound.
`test_restart_of_every_supernode_fails_at_most_two_percent` guards what was gained. It would not notice the loss of cold standbys alone.
