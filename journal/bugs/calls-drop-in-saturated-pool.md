# Calls dropped although the surviving relays had room

**Found by** a model, with [`relay-capacity` and a second loss](relay-admission-reserve.md), which is now
`scenarios/cases/relay-capacity-loss.toml`. Seed 5 dropped two calls. Its 16 survivors had room for 80 relayed calls and carried 56 of 74.

**Causes,** from traces of the relays and of each dropped call, also in a half-size pool.

1. Lookups and signals offered the queue of call setup three times its share. Grants, challenges and probes waited in it too, and
   two ends need all three to meet.
2. A relay with a backlog forwards 750 bytes a second on a standby. Copies of audio took them, so the request for that path
   did not arrive, and only its arrival made the standby active.
3. Each end gave up its five spares at their first refusal. Any other relay must be named by a signal.
4. A relay that had filled since its grant revoked the call's only path. A call had all of its frames or none.

**Fix.**

1. `TrafficClass::relay_setup` has priority within the share of call setup.
2. The end that requests a path also activates it.
3. Two refused spares are requested again after 1 s.
4. After 1 s of refusals, a call without a path accepts a rate limit. A recovery that finds its relay full gets one too. The
   ends then send five frames a second and keep looking. They use what full calls leave of the ceiling, and a standby's allowance.

The wire gains `accepts_rate_limit`, and a byte after `draining`. An old relay refuses as before, and an old end takes the notice as a plain `draining`.

| Simulated, one run each | Dropped calls before; after | Longest presence lag before; after | Failed calls before; after |
|---|---|---|---|
| Seeds 3, 4, 5 | 0, 0, 2; 0, 0, 0 | 43, **65**, 42 s; 47, **65**, 55 s | 3.4, 6.9, 7.6%; 4.1, 8.6, 9.0% |
| 2,000 clients, 12 supernodes, 3.6 calls an hour, one loss at 90 s; seeds 2 and 4 | 2, 1; 0, **1** | 47, 58; 42, **64** s | 15, 26%; 18, 29% |

A review did not reproduce the figures of seed 5 with the scenario as committed, over all of its 1,620 s. Both of these runs, one each, fail `presence_lag`.
The second includes other fixes.

| Commit | Dropped calls | Presence samples over 60 s | Longest lag | Failed calls | Orphans callable, p99 |
|---|---|---|---|---|---|
| `945a53e` | 4 | 97 of 9,899 | **100 s** | 2.5% | 14 s |
| `450c513` | 0 | 35 of 9,964 | **87 s** | 3.2% | 22 s |

On real processes, three supernodes capped at 300 kbit/s carried one call each, and one was killed. Its call got no frame again before, and 4.7 a second after.
It was back at 50 within 5 s of another call's end. Mixed versions were not run.

**What failed.** The first fix alone left a drop on seed 5. A share of its own for the new class, with the limited frames in it, took uplink from
attachments and presence: the half-size pool exceeded 60 s on three of six seeds. Weights of 8:2:4:2 still did so on two of four, and orphans took up to 40 s.

**Tests.** Both cases of `SaturatedPoolTest` failed with the relay's notices and probes back in the old class. `CallSkipsFramesUntilARelayHasRoom` failed without the second
fix and without the third. `OverbookedPoolTest.CallsThatRangTogetherSurviveTheLossOfAQuarter` had been expected to fail.

**Cost.** The calls that now continue take uplink, and new calls yield to them: see the table. Orphans took 13 to 19 s at p99, against 12 to 14 s.
`relay-capacity` itself failed 2.3 and 0.7% of calls on seeds 3 and 4, against 2.1 and 0.2%. `pool-loss` with 4,000 clients failed none on seeds 1 and 2,
against 0.8% and none, and its orphans took 2.9 and **4.1** s, against 3.4 and 3.2 s. The later runs also include other fixes.
Five frames a second keep a call up, but are no intelligible speech.

**Open.** Ends that meet at no spare still need a signal (`ExpectedFailureCallsSurviveTheLossOfHalfWithoutSignals`). The remaining drop of the half-size pool was not traced.

## The lag of presence (open)

It is [K16](K16.md): after the loss, calls leave a survivor 300 to 450 kbit/s, and control traffic fills that for about 50 s. For the first 15 s, signalling
leaves presence about 45 kbit/s. The change that was traced on seed 4 came from a client of such a supernode, and reached no watcher for 54 s.

| Attempt, on seed 4 | Longest lag | Failed calls | Orphans callable, p99 |
|---|---|---|---|
| None | 65 s | 8.6% | 14 s |
| Shares of 4:4:2 | 64 s | 8.4% | 19 s |
| Shares of 2:4:2 | 58 s | 11.3% | 21 s |
| A relay whose uplink has been 88% full for 8 s admits no new call | 55 s | 17.5% | 22 s |

The last also kept seeds 3 and 5 and the half-size pool's seed 4 under 57 s, without a drop, but orphans took up to 40 s. Neither of the last two was kept. Each trades
7 late samples of 5,000 for users who cannot be called, and would act in every storm; only this case was measured.

## The low rate

A full relay now demands [the low rate](../decisions/low-rate.md) of as few calls as it must, at once, and they keep every frame. Ends that meet at no spare [need no signal](pool-loss-drops-call.md).
`OverbookedPoolTest.CallsSurviveTheLossOfHalfWithoutSignals` was the expected failure. `relay-capacity-loss` for 300 s, seeds 3, 4 and 5, dropped no call in any row:

| | Failed calls | Impaired seconds | Longest presence lag |
|---|---|---|---|
| Version 0.2 | 5.8, 9.5, 5.3% | 0.72, 0.76, 0.56% | 126, 134, 108 s |
| The low rate, with the reserve | 3.8, 8.8, 5.8% | 0.65, 0.59, 0.32% | 133, 142, 73 s |
| Without the reserve | 1.5, 3.0, 3.5% | 0.28, 0.36, 0.28% | 124, 145, 142 s |
| With uplink kept for [a backlog of presence](K16.md), and other changes | **6.8**, **11.0**, 5.0% | 0.38, 0.59, 0.37% | 35, 47, 36 s |

By calculation, if one supernode has over 78% of a full pool's uplink, the others cannot carry its calls even at the low rate.
`UnevenPoolTest` fills a pool of four with calls and removes its largest supernode. At 50% and 75% of the uplink no call drops; the reserve had covered only the first.
At 85%, 42 of 124 ends lost their call.

## Equal shares

**Fix.** A relay that has refused calls without a path for 2 s, even at the low rate, admits them, and gives each of its calls an equal share, down to 5 kbit/s.
The delay lets a call first try every relay that it knows, so calls do not crowd onto one while another has room. The wire is unchanged.

**Test.** `UnevenPoolTest.CallsSurviveTheLossOfMostOfTheUplink` was the expected failure.

**Cost.** Every call of such a relay loses frames, about a third at 85% by calculation, where before a third of the calls ended and the rest kept theirs.

**Open.** At 88%, 14 ends are silent for 10 s or lose their call; at 90%, 36; at 92%, 104 of 234. The shares are then 15 to 10 kbit/s, which would carry some audio. The loss was not traced; a relay cannot tell
a state from audio, and the ends' searches may use up the share. `ExpectedFailureCallsSurviveTheLossOfNearlyAllOfTheUplink` shows it at 90%.
