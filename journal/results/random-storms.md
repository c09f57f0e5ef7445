# Random storms on real networks

## Problem

The storms of random-scenarios.md had known uplinks and short round trips. These also draw round trips of
up to about 800 ms, slow hosts and cross traffic, and each peer must measure its uplink.

```sh
cedarline simulate scenarios/random-faults.toml --random-faults 100 --random-settings --storms-only \
  --seed 5000 --out out    # out/seed-N/scenario.toml repeats one storm
```

Everything is simulated, with one run per figure. Unrelated changes moved seed 5014 from 10 failed calls to 18,
5017 from 9 to 3 and 5040 from 67 to 81, so a gain on one seed proves little.

| Batch | Broken promises | Failed calls | Runs with none; with over 1% | Dropped calls | Overload exits | Longest presence lag |
|---|---|---|---|---|---|---|
| Seeds 5000-5099, before the changes below | 0 | 258 of 27,572 (0.94%) | 66; 17 | 0 | 8 in 4 runs | 47 s |
| Seeds 6000-6099, at d45cca9, `--set population.online=1000` | 0 | 43 of 12,906 (0.33%) | 82; 11 | 0 | 1 | 34 s |
| Seeds 9000-9099, at ca75650, after the bug fixes | 0 | 220 of 26,981 (0.82%) | 76; 12 | 0 | 9 in 6 runs | 39 s |
| Seeds 9100-9199, at 9f19668 | 0 | 259 of 30,296 (0.85%) | 63; 15 | 0 | 6 in 4 runs | 35 s |

The batches differ in size and in their draws, so their difference is not the gain of the changes.

## The worst five: late audio through a distant relay

Five storms have 187 of the first batch's 258 failures. Their main cause is not the storm: a relayed call
connects, and its two-way audio starts 1.0-1.5 s after the answer, where 1 s is allowed. The worst of the
second batch (6082, 321-760 ms, 19 of 154) is late audio too.

The answer must reach the caller, and a frame must come back. Through a relay that takes the sum of both ends'
round trips to it, so these must average under 500 ms. The report calls a failure "forced" only if two legs of
the scenario's *minimum* are too slow, which is 9 of the 187. A pool seldom has such a relay. Drawing the legs
and slow hosts as the emulator does (20,000 draws, without jitter, loss or queues) gives the share of relayed
calls whose best relay takes over 1 s:

| Seed | Round trips | The callee's three attachments and the caller's primary | The same with the caller's nearest | All six | Best of 30 supernodes | Failed calls before; after |
|---|---|---|---|---|---|---|
| 5020 | 425-700 ms | 72% | 65% | 62% | 29% | 26 of 81; 28 of 82 |
| 5040 | 370-785 ms | 63% | 55% | 52% | 22% | 67 of 247; 70 of 246 |
| 5051 | 289-761 ms | 17% | 11% | 8% | 0 | 14 of 73; 19 of 74 |
| 5077 | 365-668 ms | 13% | 8% | 5% | 0 | 54 of 639; 46 of 640 |
| 5080 | 160-769 ms | 11% | 6% | 4% | 0 | 26 of 399; 23 of 399 |

**These five are not fixed**: 187 failures before, and 186 after, with changes to other modules in between. Of
the 171 that are late audio, the model explains about 100 by the delay of the relays that a call can use, and
about 30 would remain with the best of 30. The other 70 were not traced. Several examples miss by under 50 ms,
where jitter decides, and 5051 has uplinks of 516-1,032 kbit/s.

| Option | Result |
|---|---|
| **An end of a distant call reserves its nearest attachment, not its primary** | It costs no message. Late audio went from 77 to 68 in seed 5040, which has no supernode that drops traffic. Together with the parallel checks below: 11 to 3 in 5014 (28-714 ms), 8 to 4 in 5029 (302-605 ms). |
| Send a distant call's answer on all paths at once, not 40 ms later | 113 to 104 in 5040 and 5077, within the noise. Not kept. |
| Measure many relays for each call | Not built. A reservation, its offer and a probe take about 2 s here, and the ring already waits until 2.5 s. |
| Attach to near supernodes | Not built. It would shorten one leg of each relay, and works against the balancing of load. |
| Send the caller's audio before the answer | Not built. It would halve the delay, and send a user's microphone to someone who has not answered. |

## Three attachments that forward nothing

Seed 5017 had a time to callable of 14 s. Five supernodes, in a pool as small as 14, forwarded nothing. Clients
leave those, so they have free slots and are recommended, and a restarted client could get three of them. It
checked one at a time, for three probe timeouts each, and the replacements likewise.

After one failed probe, a client now checks all its attachments in parallel until each is verified. Three bad
ones take four timeouts instead of nine, and a client whose probes return sends no more than before
(`ChecksAllAttachmentsInParallelAfterAFailedCheck`).

That scenario with `silent_drop_fraction = 0.3`, seeds 1, 2 and 3. "After" includes the nearest relay.

| | Failed calls of about 323 | Of those, no ring or a late one | Time to callable, p99 | Longest presence lag |
|---|---|---|---|---|
| Before | 11, 7, 9 | 7, 6, 8 | 16, 30, 30 s | 31, 43, 61 s |
| After | 1, 2, 1 | 0, 0, 0 | 2.8, 7.2, 7.5 s | 17, 20, 21 s |

## A dead supernode that was never given up

One orphan of those runs still took 46 s. The first guess was its TCP connection. But 5 of its supernode's 309
clients, on UDP too, kept the dead primary for 21-37 s, three of them until it restarted.

An attachment is overdue after three timeouts, and a request that fails earlier is taken for a suspend and
repeated. A request fails after six timeouts or 4 s, and both were halved once another supernode had reported the
suspect. With a timeout over 667 ms the request therefore failed just before the third timeout was counted,
every time. A suspect now gets four timeouts. `DistantClientsLeaveADeadSupernodeThatOthersHaveReported` left 15
clients attached before. By itself, the change took that run's orphan p99 from 46 s to 12 s.

## Overload exits

Three were traced, in seeds 5005 and 5058. In each, cross traffic took 69-86% of a supernode's uplink at once.
It began to drain 1.2-2.3 s later, and enough of its clients had left by then to count as an exit. The other
runs with exits have cross traffic too. The first batch's four failed 5 of 1,936 calls. This is not fixed:
with 2768684, which drains sooner, seeds 5005, 5012 and 5058 had 0, 1 and 5 exits instead of 1, 2 and 4.

## Costs

None was seen in failed calls, at 4,000 clients. Each p99 is about the second worst sample.

| Scenario | Failed calls before; after | Orphan p99 before; after |
|---|---|---|
| `real-morning`, seeds 1-3 | 0 of 1,648; 0 of 1,649 | 2.2, 2.5, 2.3 s; 3.8, 2.2, 2.3 s |
| `pool-loss`, 45 s, seeds 1-2 | 1 of 249; 0 of 248 | 3.6, 3.2 s; 3.2, 3.5 s |
| `sharp-storm`, seed 1 | 0 of 354; 0 of 353 | 1.4 s; 1.4 s |

At this size each `real-morning` run misses an expectation, before and after. Its time to callable, of at most
3 s, was 3.46, 3.26 and 2.98 s, and is 2.99, 3.06 and 3.22 s.

## New addresses, long lists and outages

A `restart` can now give a host a new IP address. The storms also gained at least 3,000 clients, lists of up to 5,000 contacts, up to 6 account changes a user-hour, and in half of the
draws a loss of the directory's quorum for up to 45 s. So the seeds above no longer draw the same storms. The checker is unchanged. The search also fails a storm for a promise that the checker does not judge in it.

```sh
cedarline simulate scenarios/random-faults.toml --random-faults 50 --random-settings --storms-only \
  --presence-sample 1 --seed 20000 --out out
```

| Seeds | Commit | Storms | Broken promises | Failed calls | Dropped calls | Longest presence lag |
|---|---|---|---|---|---|---|
| 1000-1070 | ddccd125 | 71 | **1** | 517 of 34,953 | 0 | **72 s** |
| 1046-1089 | 548cf877, before its last rebase | 44 | **2** | 647 of 19,742 | 0 | **67 s** |
| 20000-20049, fresh | 987ee74d | 50 | 0 | 214 of 22,876 | 0 | 39 s |

Of the last 50, 25 lose the quorum, 21 have cross traffic, 27 allow 5,000 contacts, and 15 have over one account change a user-hour. Most victims change their address in 24, and lose their state in 14.
The worst, seed 20045, failed 44 of 296 calls. With one failing seed in about 45 before, a clean batch of 50 does not show that none is left.

- **Seed 1046, in both batches: `presence_lag`.** Every victim loses its state, and nearly all change their address, so password sign-ins wait about 19 s for the witnesses. The whole directory then stops for 44 s, and the sign-ins
  wait 16 s more after its return. A device that had changed its password gave up its old session within 0.1 s of the directory's stop, and had no new one for 65 s. 160 of 352 calls failed, most with an end that had not signed in.
  "Keep the session until its replacement commits" (2529e4b2) fixed that. The last batch includes it, and a later build keeps every promise on this seed.
- **Seed 1050, in the second batch: `storm_recovery`,** which the checker does not judge there, because the quorum is lost. The victims lose their state, and restart three times. Over 5% were stopped again while their password sign-in
  waited, the longest for 29.8 s, and such a client counts as late if none waited longer. Every client signed in after its last restart. The one that was traced was refused for 16 s after the directory's return, as the witnesses' permits require.

## Thin pools

`scenarios/cases/thin-pool-calls.toml` loses 70% of a pool with uplinks near 1 Mbit/s. At 987ee74d, with `--media-sample 1`, seeds 1 to 6 kept every promise, and dropped none of 857 calls. Orphans took 3.2 to 4.1 s at p99.
No change was aimed at it, and the scenario is new, so it may be milder than the storms that were once silent for 10 s.
