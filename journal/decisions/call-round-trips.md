# Calls at long round trips, and when to ring

## Problem

With every round trip at 700 ms, 512 of 536 calls failed, 418 of them because the permit expired while
the callee rang: the first renewal waited for the caller's first packet. Relay joins, the punch, path
changes and lookups had fixed waits that assumed 200 ms. A ring took a lookup (two round trips), the invite,
its reply and the first packet.

Figures are from `simulate`. The runs are called:

| Name | Scenario |
|---|---|
| morning | `real-morning`, 4,000 clients, 170 s, 12 calls of 6 s per user-hour, seeds 1-6 |
| loss | `pool-loss`, 5,000 clients, 36 s, 15 calls of 7 s per user-hour, `--probe-sample 0.1`, seeds 1-6 |
| far | `cases/relay-replacement` (300-600 ms), 2,000 clients, 110 s, 16 calls of 4 s per user-hour, seeds 1-5 |

## Timers

Two functions of an estimator replace the fixed waits: a hedge interval (half a round trip, within
100-250 ms, because the deadlines of a call do not grow with distance) and a loss timeout (one
retransmission timeout and three hedges). The invite and the reply carry each end's round trip, so a near
user knows that the other is far. Permits are requested four times per time held.

Wrong guess: the link layer's typical round trip as that figure. It is never below 220 ms, so no call
looked local, and a local call sent supernodes 14 datagrams instead of 4. The median attachment's is used.

`cases/permit-expiry` with one round trip for all paths, seed 1. "After" includes the link and directory timers.

| Round trip | Failed before, after | Rang within 5 s before, after | Median ring before, after |
|---|---|---|---|
| 700 ms | 96%, 30% | 535 of 536, 516 of 516 | 2.85 s, 2.49 s |
| 1,000 ms | 100%, 94% | 16 of 538, 500 of 516 | 5.07 s, 3.04 s |
| 1,200 ms | 100%, 91% | 13 of 538, 441 of 522 | none, 2.50 s |

The seven unreachable calls that were traced were dialled before the pool had formed. The file as it is
(a tenth of the hosts 1 s further away) cut off 72 rings in 1,020 calls before, and 1 in 4,996 after.

## What is impossible

- **Audio within 1 s of the answer** needs the answer to reach the caller and a frame to come back: one round
  trip of the media path. With every round trip at R, that is R direct and 2R relayed. So relayed calls
  fail from 500 ms (149 of the 153 failures at 700 ms were late audio), and all from 1 s.
- **The reply to `call` within 4.5 s** takes a location, the invite, the permit and the notice of the ring: 4R,
  so R is at most 1.1 s. A known location makes it 3R and 1.4 s. The caller therefore tries a contact's
  attachments, the previous callee's supernode, and past 1.1 s its own. A stranger at a uniform 1.2 s in a large
  network rings, but the first `call` fails and only the second connects. A deadline of 4.95 s was not built:
  one late timer would break the promise of a reply in 5 s.
- **A ring through a directory outage** longer than three quarters of (2 s - the permit's round trip) ends. The
  permit's lifetime is what a takeover waits for.

The harness's callees are seldom contacts, so the cached attachments are measured only by `DistantCallTest`.

## Dated invites

`call-setup.md` rejected a ring without the first packet, because a supernode could withhold an invite. Now the
location hint dates the invite and names the callee's epoch, and the permit's date bounds its age.

| Against replay | Result |
|---|---|
| The caller's own estimate of the log clock | Not built: 1% of drift over a session is minutes. |
| A set of seen dials that expires | `models/invites.pml` (`EXPIRING_FILTER`) rings a replay once the log clock stalls. |
| **16 bits of each dial, never forgotten** | No clock. At most 128 kB; a collision only waits for the first packet. |

The model's first counterexample corrected the specification: a live caller may date a second invite for a later
session. All three mutants survived the first tests, whose filter dropped the replayed invite itself.

## The earliest ring is not the best

Wrong guess: that ringing as early as possible would fail fewest calls. The answer can follow in 0.5 s, so an early
ring trades the slack of the 3 s deadline for that of the 1 s one. One program, with only this rule changed:

| The callee rings on | morning (10,140 calls) | loss (3,740) | far (3,350) | Ring p50, p99: morning; far |
|---|---|---|---|---|
| The first packet, as before | not run | 18 | 68 | not run; 1.64, 2.4 s |
| The first packet or a date | 2 | 21 | 91 | 0.60, 1.3 s; 1.19, 1.8 s |
| A packet on a media path; at 2.5 s either proof | 2 | 13 | 60 | 0.61, 1.5 s; 1.64, 2.4 s |
| **A path under 400 ms, or two; at 2.5 s either proof** | 3 | 11 | 49 | 0.66, 2.4 s; 2.46, 2.6 s |

The last was chosen because failures are the number that matters. Its lead over the third row is within the
noise, and it costs distant users 0.8 s of silence before the ring.

## Signals after a mass failure

In `pool-loss` the harness's probes dial about a hundred times as often as users do.

| Change | Result |
|---|---|
| Forward every unanswered signal through an attachment | Removed unmeasured: most go to dead supernodes. Forwarding now needs attachments that all use one port or system ports, or a TCP peer that reaches no router. |
| The caller reserves its relay at the reply, and repeats invites every 200 ms | A brief call at 100 ms sent supernodes 34 datagrams. Reserving at the ring and repeating after two round trips: 25. It was 14 when a direct call got its standby only after 5 s. |
| A router drops signals behind 80 ms of queue | Built with the two above: 38 failed of 616 against 37. It refused 80% of all signals. |
| It drops those of the most dialled users first (commit bb0eb19) | 0 of 493 with and without. With every uplink at 1,000 kbit/s, 32 of 1,263 with and 29 without. Removed. |

Behind nftables that allow only TCP 443, with 2 of 24 supernodes there, a call connects in 0.44 s
(`tests/e2e/call_networks.py`). Before, with 2 of 6, it failed as `unreachable`.

## Users who dial each other

The lower user id remains the caller. Failing the other's dial and ringing there would be simpler, but both users
have asked for the call. The dial is given up only when the incoming call is confirmed and permitted, so a replayed
invite cannot end it.
