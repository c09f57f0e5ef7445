# Three storms in which presence was wrong for over 60 s

A model found them with random storms of 5,000 clients. Each was traced with a line for every supernode every 2 s: its depth, range,
staleness, backlog and members. The scenarios are in `scenarios/cases`. No cause was the one that the symptom suggested.

| Scenario | Cause | Fix |
|---|---|---|
| `split-group-presence` | A view allows two depths, and the pool follows the higher once a *loaded* member has it. One new member had the higher alone. It could not load, because only equal ranges are compared, and so nobody followed it. It served 207 clients from a table of half its range until the run ended. | A loading member follows any loaded one. |
| `saturated-supernode-shows-offline` | No saturation: the supernodes concerned sent 30 to 100 kbit/s. Two peers behind a symmetric NAT served from the cold start on, and answered each member at another port. They entered and left the views about 1,000 times each. A client that could reach them had every record acknowledged and none published, because the records named another address than the server's own. | A ping's response names the lease, and another address does not count. A server refuses a record that names another address, so the client moves. |
| `thin-pool-presence` | With up to four groups a poller was always its own member. One with 20 to 40 kbit/s left for presence loaded for 65 s, and its clients waited. Besides, the rule for changing members added the poller's own *reported* delay, 10 minutes while it loads, so a loading poller never left a bad member. | After 10 s it uses another member. The rule adds only the uplink's delay. |

| Longest lag on the scenario's own seed | Before | With these fixes and [numbered broadcasts](../bugs/K17.md) |
|---|---|---|
| `split-group-presence` | Never shown | 24.7 s |
| `saturated-supernode-shows-offline` | 64.7 s | 31.7 s |
| `thin-pool-presence` | 63.8 s | 27.2 s |

Of seeds 1 to 5, only seed 2 of `thin-pool-presence` then failed, with 83 s. [Admission](../bugs/K16.md) is for that.
`split-group-presence` fails 1.4 to 2.6% of its calls on every seed, before and after: all of its supernodes restart within a second.
`test_restart_of_every_supernode_fails_few_calls` is the expected failure: with 1,000 clients, and only the 40 s after the restart, 6 to 13% fail on seeds 1 to 3.
[Cold standbys](cold-standby.md) have since made that test pass, but only [by luck](../bugs/pool-restart-fails-one-percent.md).

**Tests.** The four of `StrandedMemberTest` failed before.
