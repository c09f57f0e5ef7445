# Presence lags by over 60 s on scarce uplinks (K16)

Known from the batch `links`. Simulated `sharp-storm` with 5,000 clients kept the promise with every uplink at 500 kbit/s (one seed), but not at 256.

**Attempt.** The index may use 80% of the uplink, less 30 kbit/s. Giving it all still breaks the promise and fails calls, so that was not kept.

| At 256 kbit/s | Longest lag, seeds 2 to 5 | Failed calls, seeds 3 to 5 |
|---|---|---|
| Unchanged | 64.8, 59.95, 62.3, 89.9 s | 0 |
| The whole uplink | 44.2, 39.0, 69.9, 57.5 s | 0.2%, 0.7%, 0.5% |

**No fix exists for every load.** When 120 mutual contacts attach to one supernode, it owes them 14,280 signed records. In 60 s, 256 kbit/s
carry 134 bytes for each, less than a record's signature, its key and the ticket's signature. The same holds for any uplink that
media fills, as calls come first. A pool that is short of CPU time was not tried.

**Tests.** `PresenceUplinkTest.ExpectedFailureQuarterMegabitShowsArrivingClientsInTime`, in which 10,296 records are late, and `OneMegabitShowsArrivingClientsInTime`.

## Admission and a reserve (partly fixed)

Traces at 256 kbit/s and of `thin-pool-presence` showed four causes.

1. Clients stayed at a server that was 42 s behind. They were told to leave only if another member had no backlog, and at 256 kbit/s
   every member counts as having one. Where the rule did apply, nearly all left at once (256 clients became 22). A server now compares delays,
   refuses new subscriptions past 5 s, and sheds only its excess past 10 s. The refusal is that for a quota, so the client still publishes.
2. Refused delegations went to a queue that did not coalesce: 7 MB at one member, for a minute. Their users are now queued again.
3. Relayed calls took uplink that presence needed. A backlog of over 5 s now moves them to the low rate. Lowering the relay's ceiling
   instead could leave calls without any guarantee, so it was not tried.
4. **Open.** A group had 2 to 5 members for 120 pollers, and only its members can serve it. A limit on clients does not help. The depth should
   follow the pool's uplink, or pollers should serve each other. `PresenceBacklogTest.ExpectedFailureGroupWithOneSlowMemberShowsArrivingClientsInTime`.

A quota from the number of watched users was rejected by reasoning: traffic depends on how many of them are online and changing, which the backlog measures.

| Longest lag, one run each | `thin-pool-presence`, seeds 2, 6, 7, 8 | 256 kbit/s, seeds 2 to 5 | Failed calls at 256 kbit/s |
|---|---|---|---|
| Before | 78, 34, 31, 51 s | 66, 89, 100, 112 s | 1.0, 0.2, 0.5, 0% |
| With 1 | 66, 32, 36, 37 s | 54, 107, 131, 142 s | 1.4, 0.6, 0.7, 2.0% |
| With 1 and a first form of 3 | 59, 33, 32, 41 s | 69, 60, 151, 125 s | 1.7, 0.4, 1.2, 2.2% |
| With all three, `unknown`, and other changes | 44 and 124 s on seed 2, in two builds | 59, 72, 120, 122 s | 0.7, 0.6, 1.4, 2.2% |

So a thin pool may gain, though not on every run, and a pool in which every uplink has 256 kbit/s does not. There, more of about 420 calls fail, probably through the traffic of
the moves, and each run has about 3,000 false displays where it had 300, because late groups show as `unknown`. The gain of 2 was not measured by itself.
`relay-capacity-loss` now has a longest lag of 50 s.

**Seed 2 of `thin-pool-presence`.** In the run with 124 s, one supernode sent at its estimated rate throughout, over half of it signalling. It left the
others' views 129 times, its table was up to 122 s stale, and a client stayed there for a minute with an incomplete subscription. Its own backlog was
short, so it shed nobody. The cause was [an estimate of eight times its link](../decisions/uplink-full-queue.md), which is fixed.

The test of 120 contacts at one supernode became `PresenceUplinkTest.QuarterMegabitShowsTheLateOnesAsUnknown`, since no design delivers those records in time.

## The failed calls at 256 kbit/s (open)

The commands of the runs above were not recorded, and a tester could not reproduce their rates. This one fails far more calls, one run each:
`simulate scenarios/sharp-storm.toml --set population.online=5000 --set supernode.uplink_kbps=256 --media-sample 0.1`.

| Failed calls | Seed 4 | Seed 5 | Seed 5, 25,000 accounts | The same, 240 s of warm-up |
|---|---|---|---|---|
| Current | 23.6% | 19.9% | 23.6% | 17.2% |
| Without the reserve (3) | 27.0% | 23.2% | | 21.9% |
| Without admission and shedding (1) | 21.9% | 20.3% | | 20.0% |
| Version 0.2.0 | | | 25.2% | 20.2% |

So here the reserve lowers the failures, and admission has no clear effect. Both stay. With 25,000 accounts most failures are `unreachable`, supernodes
send near their rate from the cold start on, about half of it signalling, and many members' tables stay stale or loading. Those runs have
about 7,000 violations of `presence_lag` where 0.2.0 has 2,700, probably because `unknown` counts as wrong.

`test_storm_on_quarter_megabit_uplinks_fails_few_calls` is the expected failure: with 800 clients, 67% of the calls fail, and none at 5,000 kbit/s.

## Merging a slow group (failed)

A group of one or two members mostly arises after a mass failure, while the pool keeps a depth that is one above the least. "Merge a small index group whose members are far behind" took the least depth at once when such a
member reported over 10 s, and `ExpectedFailureGroupWithOneSlowMemberShowsArrivingClientsInTime` passed. But [after the loss of most of a slow pool](presence-after-mass-failures.md), every supernode then
subscribes and loads again at the worst moment: the longest lag rose from 68, 44 and 84 s to 96, 74 and 101 s. It was reverted. It did not help a pool at its least depth either.

**The 120 contacts are no limit of every design.** The count above holds for records with a signature for each watcher. A tag under the presence key would be far shorter, but would let any contact forge a presence together
with a supernode, so it was not built. `PresenceUplinkTest.ExpectedFailureQuarterMegabitShowsArrivingClientsInTime` is back.
