# Waves of sign-ins: the directory's return, and replaced rosters

## Problem

In [the run of 300,000 clients](../results/time-at-full-size.md), 9.2% of the calls failed at the directory's return, and two takeovers were noticed late. Its machines were short of CPU time, so I looked for failures and for load in simulation.
All figures here are simulated, one run each, on a machine with a load of 90 to 240.

`consumer-outage` was compressed to 400 or 500 s, and 5% of the clients restarted at once without their state, in place of the power cut.

| Clients | Failed calls with both ends signed in | Other failures | Violations |
|---|---|---|---|
| 15,000, at 8 calls a user-hour | 5 of about 11,660 | 61 had an end that was not signed in | [A session without its lists](../bugs/session-without-lists.md) |
| 100,000, at 1.5 | 0 of about 18,700 | 163, the same | Presence of one user who signed in 0.4 s before the outage, presumably the same bug |

In three of the five, the callee chose `invisible` within 0.4 s after the dial, so the call had to fail; the metric looks only at the dial. Two were late `busy` replies of a popular user who had just signed in, on an uplink of 427 kbit/s.
So with free CPU time the protocol meets the target. Temporary counters then showed the load, in datagrams a second at 100,000 clients:

| | Steady | The power cut's return | The outage's end | The directory's return |
|---|---|---|---|---|
| All that peers send | 270,000 | 479,000 | 317,000 | 512,000 |
| Link handshakes | 1,700 | 8,500 | 4,500 | 12,200 |
| Takeover notices from replicas | 50 | 21,000 | 0 | 43,000 |
| Reports of missed calls; presence writes | 30; 90 | 500; 110 | 7,300; 8,700 | 3,600; 4,000 |

I had expected resumes and password sign-ins to make the last wave. It was mostly old notices: each restarted replica repeated minutes of takeovers at 3 a second for each supernode. Six replicas so asked each supernode for 18 lookups a second,
and it makes 15. That may be why the real run's two takeovers were late. The rest was missed calls of probes, each with a notice through the overlay.

## Changes

| Change | Gain | Cost |
|---|---|---|
| Above 16 supernodes, old notices repeat at 0.3 a second for each, and at least 48 | By calculation 7,400 notices a second instead of 43,000. **Not measured at that size.** At 10,000 clients the worst 10 s fell only from 2,307 to 1,869 | The oldest of a mass login's notices is repeated after 30 s, not 3 |
| Inbox requests back off as resumes do | None below 80 supernodes. Not measured above, and no test | A missed call can be listed 4 minutes after a long outage |
| A repeated presence write uses 7 transmissions, not 14 | 821 to 427 a second at 10,000 clients. No test | |
| A fence on a retired roster waits only for its own user | See below | |
| A password sign-in starts a new attempt when its link comes up | Not measured alone, and no test | **An attempt more for each such sign-in.** See the runs |
| A call without a path reserves at a new attachment at once | `split-group-presence` at 1,000 clients, eight seeds: 17 to 15 of 1,619 failed, which is within the noise. No test | |

A long back-off for presence writes was written and dropped: a later choice of `invisible` would have waited for it. The power cut's wave was not reduced.

## Retired rosters

Five of the seven slowest starts in `real-morning` were password sign-ins; three of them took 7 to 8 s. I guessed that the witnesses' 1,024 buckets were too few. A trace showed that nearly every wait came from a retired roster.
A storm replaces rosters, and a member then answered every fence with the time since the roster's last permit for anybody. It now answers with the earlier of that and the user's own wait. `fences.pml` and `rosters.pml` model one user,
whose permits alone start a wait, so I did not change or rerun them. [The review](#review) added a model.

| Link up to signed in by password | Median | 90% | 99% |
|---|---|---|---|
| `real-morning`, 6,000 clients, 15% without state: before; after | 1.96; 1.71 s | 5.4; 2.6 s | 12.4; 3.4 s |
| `slow-replica-links`, seed 301: before; after | 6.2; 4.2 s | 14.6; 6.7 s | 18.1; 8.0 s |

"After" also has the new attempt, and the [fix of long lists](../bugs/session-without-lists.md), without which `slow-replica-links` failed 6 to 12% of its calls. `FenceOfARetiredRosterWaitsOnlyForThePermitsOfItsUser` fails without the change.

## Runs

`cedarline simulate FILE --seed N`, with `--media-sample 0.1` for the first three, on the code of "Give a password sign-in a whole attempt when its link comes up". Seeds from 701 on were fresh. None broke a promise or dropped a call.

| Scenario | Seed | Failed calls | Other figures |
|---|---|---|---|
| `slow-replica-links` | 301, 302, 303 | **0.41, 0.58, 0.37%**, against 0.1% | Of 14 failures, 11 had an end that was not signed in |
| `pool-loss-without-quorum` | 701 | 7 of 1,336: 0.52% | Orphans 4.2 s |
| `total-pool-loss` | 701 | 11 of 3,425: 0.32% | Orphans 3.6 s |
| `shared-patch` | 701 | 0 of 4,635 | Presence 36 s; all resumed within 32 s; witnesses 44 kbit/s |
| `flash-storm` | 701, 702 | 5 of 2,296; 3 of 2,392 | Presence 54 s; witnesses 43 and **56 kbit/s**, against 50; half of the takeovers wait over 5 s |
| `real-morning` | 701 | 0 of 2,745 | Callable 2.96 s; **audio gap 1.76 s; amplification 1.53**, both against 1.5 |
| `real-morning`, before the last three changes | 101 | 0 of 2,840 | **Callable 3.23 s; audio gap 3.4 s**; amplification 1.46 |
| `pool-loss`, before the last three changes | 101 | 3 of 1,749 | Audio gap 1.68 s |
| `--random-faults 200 --outages` | From 710000 | | No violation |
| `--random-faults 100` | From 720000 | | Stopped after at least 66, none of which failed |

Between the two runs of `real-morning`, whose seeds differ, the amplification rose by 0.07: 76 more password attempts, 113 more resumes and 292 more requests to re-attach. So the new attempt explains at most a sixth of it. The passes of the three pool losses are one seed each, and no change explains them, so their known issues stay.

## What remains

- **`slow-replica-links`.** A password sign-in needs two commits of 1.3 s and a fence, and a call fails after 3 s. A challenge without a read barrier is still not built.
- **`total-pool-loss`.** Most failed calls were answered while the pool died, before any cold standby served. In both calls that I traced, the callee's cold standby never answered, and the ends needed 3 s to meet. A second cold standby was not tried.
- **`pool-loss-without-quorum`.** On a bad seed, 15 replacements served in place of 36, and rings were late for 15 s.
- **`real-morning`'s audio gap** is the worst of about 85 calls. With seed 101 that call's audio had been impaired for 10 s before its relay failed. Not traced further.

## Review

A model that wrote none of these commits read them for wrong answers. It ran spin, and no C++.

### The fence on a retired roster (71f66e8e) is safe

An acknowledgement must mean two things for its roster: the member signs no more for the replaced login, and its earlier signatures have expired. The synced retirement gives the first. Either of the two waits gives the second, so their minimum does.

| Concern | Why the rule holds |
|---|---|
| Signatures under both rosters | The permit log has one entry for each user, which both rosters update. The rule reads `signature_time`. `fenced_signature_time` would be wrong, because a retired roster raises no floor |
| A reboot; inherited marks | A grant leaves only under a durable mark of its user's bucket, which stays for a wait after the last signature, and for a wait after a start. Both waits include inherited marks. The report waits for the retirement's sync |
| A rollback | The member is one of the two faulty ones, as before |
| Eviction | An entry survives 100,000 other users. The rate limit admits 14,320 in one wait, which a `static_assert` checks |
| The directory | A report names its roster, and counts only in that roster's `FenceRunner`. A roster's end depends on `retirement_wait_ms`, which is unchanged |
| A roster of an earlier history | It is inactive in the same way, and the new history is synced before the report. Not modelled |

`models/witnesses/retirements.pml` has one witness with both rosters, two users and explicit timers. It passes in 8,061 states, seven weakened variants fail, and the new early acknowledgement is reachable. That adds 7 s to the tests.
It leaves the overlap of the quorums to `fences.pml` and `rosters.pml`.

### The other commits

| Commit | Result |
|---|---|
| d31a02f6, the first challenge | No older login wins through it. **A cost, not reproduced:** take a replica whose log clock lags by more than the time between two commands, and whose challenge takes over 0.9 s. The later command now fetches a second challenge, which is refused with `superseded`, even if the earlier login was granted before it. The two are closer than that round trip, but the manual's limit names only the older login's. It is open because that replica cannot tell this from the bug that the commit fixes |
| 5bfdb977, late hashes | The cache's key covers every argument of the hash: the password, the salt and both cost fields. So a hit equals a new computation, for any user. Entries are freed a minute after the last late hash, but not zeroed |
| ae7d2ffb, 5d91a6eb, new attempts | Both cancel the open request and keep the login's key seed, command time and date. So the repetition is a duplicate or a renewal, as after a timeout |
| 95bf733a, early role replies | The client takes no such reply as a validation, and the reply holds no lease or permit. A replaced supernode can get one more reply from a lagging replica. A replica that has missed a new witness key can choose the old one, which is then an absent member |
| 26b757ef, one signature | The comparison covers both fields of a notice. No timer has changed |
| b0b115ad, repeated notices | A replica whose log is current does not pace a takeover, so the 5 s are unaffected. If every replica restarts before it has delivered the notices, they were late already, and now follow up to ten times more slowly |
| 410462ed, later retirements | Safe, since a fence covers every live roster. **A cost, not simulated:** [vanishing members](../bugs/lost-witnesses-block-sign-ins.md) have up to 80 s more in which to block a shard's takeovers. The known issue now says so |
