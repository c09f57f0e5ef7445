# The overlay under scenarios that it was not tuned to

## Problem

The shipped scenarios share one NAT mix, link and uplink, and the overlay passed them. Drawing those at
random too showed congestion collapse, slow recovery of orphans and one wrong presence result.

```sh
cedarline simulate scenarios/random-faults.toml --random-faults 50 --random-settings --keep-reports \
  --seed 1 --out out    # add --storms-only for the storms
```

Everything here is simulated, in virtual time, with one run per figure. "Mixed" scenarios have about 13
events of every kind in 90 s. "Storms" have one restart of 10-30% of the clients and 20-70% of the
supernodes, and minority directory faults; all seven promises are judged in them. The draw gives the
eligible peers five times the slots and uplink of the steady state.

| Batch | Failed calls | Median run | Dropped calls | Overload exits | Runs that break a judged promise |
|---|---|---|---|---|---|
| Mixed, seeds 1-50, before | 1,877 of 16,282 (11.5%) | 6.0% | 63 | 35 | 0 |
| Mixed, seeds 101-150, at 36b27b9 | 1,119 of 16,749 (6.7%) | 3.1% | 27 | 0 | 0 |
| Storms, seeds 1001-1030, before | 162 of 7,817 (2.07%) | 0 | 3 | 26 | 9 of 30 |
| Storms, seeds 2001-2050, at 36b27b9 | 33 of 12,621 (0.26%) | 0 | 1 | 0 | 1 of 50 |

No run was invalid. A call cannot ring without a directory majority. By an estimate from the event times
(dialled in an outage or up to 4 s before it), that explains 488 of the first row's failures and 416 of
the second's.

## The worst five

| Seed | Cause | Failed before | After | Of those after, in an outage |
|---|---|---|---|---|
| 14 | Uplinks of 1,338 kbit/s, 69% of the supernodes lost, then a 4.7-fold call surge: 116,000 uplink drops | 78 of 133 | 29 of 128 | 7 |
| 29 | 93% of the peers restart, the whole directory pauses for 8 s, and 35% have 1.2 s of extra delay. An empty pool cannot restart without the directory. Not improved. | 56 of 107 | 55 of 107 | 40 |
| 19 | 72% of the supernodes die in 0.7 s; the orphans fill the three survivors' uplinks | 101 of 319 | 28 of 339 | 11 |
| 36 | 89% of the clients restart and the pool survives. Their attaches fill every uplink for 30 s: 363,000 drops | 362 of 1,199 | 33 of 1,159 | 12 |
| 10 | The whole pool dies, and most of its replacement 15 s later | 76 of 280 | 42 of 279 | 17 |

While an uplink queue exceeded 200 ms, relayed packets, attach responses and routed signals were the
largest parts of what was sent. Each component kept its own limit, and their sum was too high.

## Changes

Each row includes those above it. "Half" is 4,000 clients with default settings and 10 calls per user-hour
(about 530 calls), of which 30%, and half of the supernodes, restart within 1 s. "Small" is storm seed 1029
(1,632 kbit/s, about 285 calls). One call is 0.2-0.35%, so smaller differences than about 1% are noise.

| Change | Half: failed | Orphan p99 | Presence max | Amplification | Small: failed | Presence max |
|---|---|---|---|---|---|---|
| None | 1.5% | 11.0 s | 32 s | 1.24 | 10.5% | never shown |
| One uplink scheduler, weights 8:4:1 | 1.1% | 11.9 s | 49 s | 1.33 | 3.2% | never shown |
| Staggered keepalives, NAT mapping test, standbys beyond the quota for uncallable clients (not measured apart) | 0.6% | 8.9 s | 34 s | 1.31 | 1.4% | 92 s |
| Weights 4:3:3; the index may use idle uplink, up to 2,500 kbit/s | 0.2% | 9.1 s | 20 s | 1.26 | 1.7% | 53 s |
| Silent attachments are given up at the first replacement | 0.4% | 6.5 s | 20 s | 1.36 | 1.4% | 45 s |
| Referrals while there is no primary, rounds in presence batches, a longer warm-up | 1.1% | 8.0 s | 25 s | 1.88 | 6.2% | 45 s |
| Promotion on the loss of all own attachments; an unpaced pass over the cache | 0.9% | 8.1 s | 26 s | 1.90 | 2.1% | 39 s |
| Referrals until the cache is full; a hint update each 3 s, not 10 s | 0.4% | 6.2 s | 20 s | 2.08 | | |

- **Near-strict priority was the wrong guess.** At 8:4:1 presence lagged more than with no scheduler.
  Presence carries a promise too, so it keeps a share.
- **A wrong result.** In storm seed 1028 a client showed three contacts as offline for good, 25 s after it
  changed its primary. A late copy of the batch that reports records as missing, arriving after the records,
  has that effect; `LateCopyOfAMissingReportLeavesTheContactOnline` fails without the fix.
- **The harness had a part.** Most `presence_lag` violations that were examined began at time 0: the
  backlog of the warm-up's cold start had not cleared. The warm-up now follows the uplink and the list
  length, so the "after" figures for small uplinks start from a better state than the "before" ones.

| Other runs | Before | After |
|---|---|---|
| `sharp-storm`, 3,000 clients, 120 s, 600 kbit/s: failed calls, presence max | 2.8%, 147 s | 0 of 171, 41 s |
| The same at 1,200 kbit/s with 24 calls of 20 s per user-hour | 4.5%, 104 s | 0 of 1,754, 25 s |
| "Half", but 80% of all peers restart in 2 s: failed calls | 10.0% | 0.2% |
| "Half", but half of the clients rebind | 0.8% | 0.2% |
| "Half", but 30%, and 40% of the supernodes, are suspended | 0.9% | 0 |
| `cascade`, 20,000 clients: orphan p99 | 7.1 s (supernode-congestion.md) | 3.6 s (120 s of it) |

## Costs

An idle client wakes twice as often, for the same traffic. Orphans update their hints sooner, which raises
`directory_amplification` in very sharp storms. A supernode's control traffic peaks higher in a storm.

## Supernodes that forward nothing

Storm seed 2045 broke `call_continuity` in the batch above: 69% of the supernodes restart in 9 s, 9% of the
eligible peers forward nothing, and a relayed call was silent for 11.7 s. The violation itself did not recur
at 36b27b9 or at 087bbe6. At 087bbe6 its mechanism did: a call was silent for 6.6 s, until its hang-up,
while both ends had one dropping supernode as their primary, for 11 and 12 s. Standbys were checked up to
2 min late, and a verdict took three probes of 1.5 s.

A client that callers cannot find through a verified attachment now probes at once, without a second hop
(`OrphanWhoseLastAttachmentForwardsNothingLeavesItAtOnce`). With the first three changes below, the seed's
longest gap went from 6.6 s to 0.6 s, and its failed calls from 26 to 10 of about 920.

## The worst five of the second batch

All have uplinks under 1,700 kbit/s. "Before" is 087bbe6. "After" is the last run of each seed, and includes
changes to other modules.

| Seed | Events | Failed before | After | What remains |
|---|---|---|---|---|
| 111 | 94% of 7 supernodes restart three times, and the directory is down for 17 s | 80 of 232 | 53 of 221 | The outage, in which no restarted peer can sign in or serve |
| 135 | 88%, and at once 86%, of the supernodes restart; later the directory pauses for 8 s in a call surge | 175 of 649 | 98 of 642 | About 65 are dialled in the pause |
| 127 | 86% of the supernodes restart in 20 s; 37% of the eligible peers are flaky, and most victims lose their history | 133 of 600 | 74 of 598 | Few peers qualify, so the pool stays at half its target for 12 s |
| 105 | The directory is down for 11 s; 18% of the peers then have 518 ms of extra delay | 25 of 123 | 25 of 123 | Both; the uplink is not a cause |
| 131 | 96% of the supernodes restart in 0.4 s | 56 of 308 | 30 of 306 | About 10 s until every client is admitted again |

There were three causes.

- **The pool refilled slowly.** In seed 131 it had 1, 4, 7, 9 and 10 of about 28 supernodes at intervals of
  4 s. Candidates saw a deficit of 0.2-0.7 while it was 2 or more. The rule for a mass failure needed silent
  attachments, but these supernodes had restarted and refused
  (`CandidatesReplaceAPoolWhoseMembersRestartAndRefuse`, `LastingLackOfAPrimaryQualifiesAPeerWithoutHistory`).
- **Notices bypassed the uplink scheduler**, and had no limit, while most invites were for orphans
  (`NoticesForAbsentUsersTakeASmallShareOfTheUplink`).
- **Calls without audio retried as fast as calls with it.** In one second of storm seed 3043, supernodes were
  offered 7,800 kbit of call setup and dropped 3,400. Relayed packets were the largest part, 3,300
  (`CallerBacksOffWhileItsRelayDropsEverything`, `CalleeStopsItsFastHeartbeatsWhenTheCallerIsGone`).

Failed calls, one run each. Each row includes the kept rows above it. Unrelated changes moved seed 135 by 38,
so only the rows for promotion are clearly above the noise.

| Change | 127 | 131 | 135 |
|---|---|---|---|
| None | 133 | 56 | 175 |
| Probes without a second hop | | 73 | |
| Notices queued and limited, invites held, fewer index lookups (not measured apart) | | 54 | |
| A promotion draw after 2 s without a primary, then every 8 s | | 30 | 136 |
| The shorter call setup (call-setup.md) | 79 | 27 | 109 |
| Changes to other modules | 82 | 22 | 147 |
| Not kept: admit detached clients three times as fast | 108 | 30 | 151 |
| Not kept: that, and unproven peers draw too, at the same threshold | 107 | 31 | 162 |
| The draw every 4 s, by every reachable peer, and each lowers its threshold | 66 | 24 | 106 |
| Slower retries without audio | 74 | 30 | 98 |

The last row was aimed at storm seeds 3018, 3033 and 3043, where failed calls went from 32 to 14 of about
1,110. Limiting signals to 12% of the uplink instead of 20% left that at 14, and was not kept. Faster admission
was a wrong guess: the attachment class was already dropping datagrams.

## The third batch

| Batch | Failed calls | Median run | Dropped calls | Overload exits | Runs that break a judged promise |
|---|---|---|---|---|---|
| Mixed, seeds 201-250, at 8ae297a | 1,034 of 20,286 (5.1%) | 2.7% | 6 | 0 | 0 |
| Storms, seeds 3001-3050, before the slower retries | 40 of 15,790 (0.25%) | 0 | 0 | not read | 1 of 50 |
| Storms, seeds 4001-4050, at 8ae297a | 8 of 14,316 (0.06%) | 0 | 0 | 0 | 1 of 50 |

The 13 mixed runs with uplinks under 1,700 kbit/s failed 6.3% of their calls. The worst four mixed runs (218,
246, 247, 229; 15-24%) each have faults of the whole directory that add up to 12-15 s of the 90.

## Presence lag on small uplinks

Storm seed 4032 (1,097 kbit/s, 60% of the supernodes restart) had a maximum lag of 41 s at 087bbe6, and
60-85 s in later builds. Temporary counters showed two phases. For about 15 s, call setup and attaches fill
the uplinks, and the index sends little but responses and retransmissions. Then it works off a backlog for
35-45 s. Since 45afe5f pollers passed over loading members, so survivors had up to 14 pollers beside 200-350
clients, while the new members had none.

Maximum lag in seconds, one run each. 4032.1 is that seed's `scenario.toml` run with `--seed 1`, and so on.
Unrelated changes move a figure by 10-15 s, so only a gain in every column counts.

| Version | 4032.1 | 4032.2 | 3043.1 | 3043.2 |
|---|---|---|---|---|
| Before | 59 | 54 | 41 | 48 |
| A: pollers accept loading members | 55 | 43 | 48 | 38 |
| B: a member sheds a poller after a backlog of 4 s | 67 | 50 | 55 | 52 |
| B, and a shed poller accepts a loading member | 57 | 43 | 48 | 49 |
| That, and C: a supernode polls itself for its own group | 50 | 40 | 42 | 34 |
| A and C | 62 | 46 | 43 | |
| D: no records to clients that change only leases | 61 | 48 | 43 | |
| A and D | 50 | 42 | 48 | |
| Not kept: groups split at 8 members | Never shown | 51 | 43 | |
| Not kept: table transfers use only spare budget in a storm too | 74 | 60 | 50 | |
| Not kept: D, and more turns for publications and clients | 60 | 48 | 76 | |
| Kept: A, B, C and D | 49 | 34 | 36 | |

Seed 4032 itself had 53 s and 69 s in two builds with A and D, and 51 s with all four. A, B and C apply only
under 2,000 kbit/s and in small groups: a large table loads slowly (presence-scale.md), and they were not
measured on larger uplinks. B alone was the first guess, and wrong: the pollers moved among the survivors.

Three of these runs showed a wrong presence until their end. Each was a separate fault:

| Fault | Test |
|---|---|
| Both reports of a crash reached members that did not yet hold the record, which then stayed live | `DetachmentAppliesToARecordThatArrivesLate` |
| A loading member omitted a missing record, and did not report it after the load | `RecordLostWithItsGroupIsReportedMissingAfterTheLoad` |
| A report of a missing record was never withdrawn. The trace points to late copies of two subscriptions, which reopened each other's streams | `LateCopyOfASubscriptionDoesNotReopenAReplacedStream` |

Afterwards, 43 storms with uplinks under 1,700 kbit/s were taken from the new seeds 5001-5300:

| Version | Runs that break a promise | Maximum lag: median run, worst run | Mean of the failure rates |
|---|---|---|---|
| A and D, before the third fix | 0 of 43 | 25 s, 55 s | 0.53% |
| 0077c7f | 0 of 43 | 22 s, 37 s | 0.31% |

At 2e23ae1, which has D and the three fixes, `sharp-storm`, `cascade` and `cold-start` passed at 4,000 clients,
with maximum lags of 26, 33 and 44 s. The shortened `patch-morning` of presence-scale.md, at 20,000 clients, had
at most 404 kbit/s of control traffic, a mean of 104, and a maximum lag of 24 s.

## Left to do

- Seed 4032 keeps `presence_lag` by 9 s, which is within the variation between builds. Near 1 Mbit/s the
  loss of most of a pool can still break it.
- After the loss of most of a pool with uplinks near 1 Mbit/s, orphans need up to 15-25 s, and a few relayed
  calls are silent for over 10 s. A later version [did not repeat that](../results/random-storms.md#thin-pools).
- Standby packets, redundant audio among them, share the call setup class with signals, and still fill it.
