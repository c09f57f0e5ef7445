# Relays admitted calls until the pool was full

**Found by** a model tester. Four supernodes of 1,000 kbit/s, with no candidate, carried 18 calls. One restarted, and
three calls ended.

**Cause.** The only reserve for a storm was promotion.

**First attempt.** Relays admitted `FIRST_PATH` only up to two thirds of their ceiling. The tester's script still
connected 18 calls and lost three: a callee rings after 2.5 s without any path, and after the answer asks for
`RECOVERY`.

**Fix.** While the directory counts fewer candidates than supernodes, relays keep that third, less what the last 20
minutes have already taken from the pool (`RecoveryReserve`). Their refusals say so (`holds_recovery_reserve`, a new field).
The callee then punches before the ring, and rings only once some path works. A single supernode keeps no
reserve, which would protect nothing; at first it did, and `test_uplink.py` failed at its fourth call.

**Tests.** `FullPoolTest.EveryAdmittedCallSurvivesTheLossOfAQuarterOfTheRelays`, `CallThatNeedsARelayFailsWithoutARing`
and `RelayTest.NewCallsLeaveTheRecoveryReserveToTheCallsOfLostRelays` failed without the reserve.

**Cost.** Such a pool admits a third fewer relayed calls: 12 in the script, not 18. `scenarios/cases/relay-capacity.toml`
runs near its pool's physical limit, and now misses its bound of 0.5% failed calls: 2.3% and 0.9% with seeds 3 and 4,
against none before. Seed 5 meets it. No call dropped either way. The bound is unchanged.

**That bound and call continuity cannot both hold there.** The scenario has 24 eligible peers of 1,000 kbit/s, and all serve. A relayed call
takes 133 kbit/s. Control traffic takes 239 of each supernode, and so about 360 of each of the 16 that a storm leaves. Those carry at most five
calls each, 80 in all. At commit ff51f76, which refuses none, seeds 3, 4 and 5 peak at 85, 68 and 80 relayed calls.

- An ideal admission, which refuses only the 81st call, would refuse 7 of the 566 calls of seed 3's history: 1.2%. By Erlang's formula, a
  steady 70 calls lose 2.5% of the relayed ones, or 1.1% of all.
- The calls that the bound demands do drop. These runs extend the scenario to 235 s, and kill a third of the supernodes at 200 s, within 1 s:

| Seeds 3, 4, 5 | Failed calls, as shipped | With the second loss: dropped calls | Presence, max |
|---|---|---|---|
| ff51f76 | 0, 0, 0 | 0, 3, 0 | 36, 77, 50 s |
| 326c5ab | 18, 2, 0 of about 545 | 0, **1**, **1** | 47, **70**, 60 s |

So the reserve stays, and the scenario keeps its bound and misses it on seed 3. The last row also shows that the reserve is too small for
that pool rather than too large. With 71 and 74 relayed calls at the loss, one was silent for 13 and 15 s: while the orphans attached, the survivors
carried only about 60. About one call in five also holds two relays, one for each direction. Charging each direction apart was not
built, because it would admit more calls before a loss, and few are split after it.

**Unequal uplinks.** A second model tester lost 4 of 19 calls when the supernode of 3,000 kbit/s left three of 1,000. The
reserve is now the largest gossiped uplink's share if that exceeds a third, and at most half, because gossip can be false.
`RecoveryReserveTest.CoversTheLargestSupernode` failed without that.

**Not covered.** The loss of more uplink than that (`ExpectedFailureCoversASupernodeWithMostOfTheUplink`).
No admission covers that cheaply: a pool of 9,000 and three times 1,000 kbit/s could admit only the 15 calls that the small ones carry, of 67.
One promoted client with a slow link would likewise cap a network with one large server. That refuses more calls than the bug drops, so it was not built.
A relay always admits one call, so uplinks below about 350 kbit/s have no reserve. Calls that ring at
the same time, direct calls that later need a relay, and callees of commit ff51f76 can take from the reserve.
Calls beyond the reserve now [skip frames](calls-drop-in-saturated-pool.md), and that entry has the causes of the drops above.

## The reserve is gone

At [the low rate](../decisions/low-rate.md) a relay carries 4.5 times as many calls, so a full pool survives the loss of over 70% of its uplink without a reserve. The proof above assumed 133 kbit/s for each call.
With the low rate and the reserve, `relay-capacity` failed 1.9, 1.1 and 0% of its calls on seeds 3, 4 and 5; without the reserve, none. The tester's script connects all 18 calls and loses none.

`FullPoolTest.EveryCallKeepsItsSpeechAfterTheLossOfFiveOfEightRelays` replaces the tests of the reserve. A pool without candidates still says so in its refusals, so that a refused call does not ring and then
force the low rate on others.
