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

**Unequal uplinks.** A second model tester lost 4 of 19 calls when the supernode of 3,000 kbit/s left three of 1,000. The
reserve is now the largest gossiped uplink's share if that exceeds a third, and at most half, because gossip can be false.
`RecoveryReserveTest.CoversTheLargestSupernode` failed without that.

**Not covered.** The loss of more uplink than that (`ExpectedFailureCoversASupernodeWithMostOfTheUplink`).
A relay always admits one call, so uplinks below about 350 kbit/s have no reserve. Calls that ring at
the same time, direct calls that later need a relay, and callees of commit ff51f76 can take from the reserve.
