# A rate-limited call stayed at five frames a second although a relay had room

**Found by** a model, as a tester. It is a regression of [the rate limit](calls-drop-in-saturated-pool.md), and was never released.
Of two supernodes at 400 kbit/s with four relayed calls, one was killed and restarted. Its two calls stayed limited, in 7 of 7 such restarts.

**Causes.** A call without a path keeps asking. With a rate limit it has a path, and so stopped.

1. It skipped each supernode at which either end had a path, even a revoked or draining one. A small pool left no candidate, and so no refusal named another relay.
2. The silent path of a dead relay counted as a good one, so the call asked only for a standby: up to 20 s apart, and against a lower budget.
3. The timeout of a dead supernode erased the alternative that a live one had just named.

**Fix.** A rate-limited call asks with purpose `RECOVERY`, and asks every supernode again once all have failed. A timeout keeps another supernode's alternative.

The other rules for a call without a path do not apply to it:

| Rule | Why not |
|---|---|
| Reserve and probe all spares at once, and signal through routers | Its path carries the offers. Spares are ordinary candidates. |
| Accept a rate limit | It has one. |
| Suspect a UDP block | Packets arrive. |
| Ignore the 8 s pacing behind a full access link | The requests would displace its audio. |

**Tests.** All five cases of `RateLimitedCallTest` failed before: a crash, a drain, another relay with room again, a new relay, and the request rate.
`MovesToANewRelayThatOnlyARefusalNames` also failed with the second or the third cause left in.
On real processes, one run each, every call had its full rate within 2 s of a restart, 5 s of hang-ups on another relay, and 5 s of a new supernode's start.

**Cost.** Each end of a limited call sends up to one request a second, as it did in a pool with more supernodes than paths.

`scenarios/cases/relay-capacity-loss.toml`, simulated, one run each, before; after:

| Seed | Dropped calls | Failed calls | Violations of `presence_lag` |
|---|---|---|---|
| 3 | 0; 0 | 3.1; 3.2% | 320; 18 |
| 5 | 0; 0 | 3.7; 3.2% | 46; 35 |

**Open.** All four runs exceed the 60 s of `presence_lag`. [Earlier runs](calls-drop-in-saturated-pool.md) of these seeds kept it, but over the whole scenario
commit 945a53e, which has no rate limit, exceeds it on seed 5 too. The cause was not traced.

## The lag of presence

That remainder is not caused by the rate limit. It stayed with [the low rate and without the reserve](calls-drop-in-saturated-pool.md#the-low-rate), since relays filled their ceiling either way.
It ended once relays gave [a backlog of presence](K16.md) its uplink: at most 47 s on seeds 3, 4 and 5. `RateLimitedCallTest` now expects every frame at the low rate, and the same returns to the full one.
