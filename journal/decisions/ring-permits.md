# A permit per ring, or session leases

## Problem

A replaced session must never ring, even if it is frozen or cut off. So a callee needs a right to
ring that expires, and a takeover must wait for that expiry. With a permit per ring, no call starts
while the directory has no quorum. A session lease would let calls start for as long as it lasts.

## Options

Commit fdd447a has leases, and the next commit removes them. A client renews its lease through the
log at a third of the lifetime, and rings and dials while it holds one. A sign-in waits for the
previous session's lease. If that would take over 3.5 s, it is refused with the remainder as its
retry-after, which keeps the 5 s deadline. A callee with no lease, or with a block list, still asks
for a permit. `src/protocol/directory/lease.hpp` has the two constants that were varied.

All figures are from `simulate` with 3,000 clients, 10 calls of 10 s per user and hour,
`--media-sample 0`, and seeds 1 to 3. A range is over the seeds. No run violated a promise.

| | Permit | Lease, 3 s | Lease, 60 s | Lease, 60 s, resume exempt |
|---|---|---|---|---|
| Failed calls, 30 s outage in 120 s (a); 2,800 calls | 20.4-22.9% | 22.6-24.1% | 0.1-0.4% | 0.1-0.2% |
| Failed calls, `sharp-storm`; 3,900 calls | 0 | 0 | 8.1-8.4% | 0.5-1.2% |
| `time_to_callable_p99`, `sharp-storm` | 1.2 s | 1.2-1.3 s | 50 s to never | 32-41 s |
| Failed calls, `retry-flood` at 15 sign-ins/s; 4,600 calls | 19.5-21.1% | 21.2-21.4% | 19.6-20.7% | 15.3-15.7% |
| Takeover (b), median and maximum of 294 | 0.29 s, 0.85 s | 3.0 s, 3.7 s | 53 s, 64 s | 53 s, 64 s |
| `ring_latency_p50` (b) | 0.47-0.52 s | 0.47-0.51 s | 0.42-0.48 s | 0.42-0.48 s |
| `ring_latency_p99` (b) | 0.81-0.89 s | 0.82-0.88 s | 0.72-0.81 s | 0.72-0.80 s |
| Directory datagrams/s (c) | 9 | 3,080 | 176 | 172 |
| The same at 8M online (linear estimate) | 24,000 | 8,200,000 | 470,000 | 460,000 |
| `idle_client_kbps` (c) | 0.28-0.32 | 1.35-1.38 | 0.33-0.36 | 0.33-0.36 |

The lettered rows run `scenarios/directory-outage.toml`: (a) with 0.02 second-device logins per user
and hour; (b) with `duration=59s`, so with no outage, where a takeover runs from a second device's
`started` record to its `signed_in`; (c) as (a) and (b) together, with 0.5 calls per user and hour.
With 60 s leases, one or two runs of three were invalid because up to two writes were never read
back, so `durability` was not fully checked there.

## Choice

Permits. A lease covers an outage only if it is longer than the outage, and then it costs:

- **The restart storm.** A machine that crashes cannot release its lease, and reboots before the
  lease expires. Exempting a resume removes most of that, but lets two copies of one state directory
  ring, and the 5% of victims that lose their state still wait. Both variants miss the 5 s target of
  `sharp-storm`.
- **20 times the directory's steady load**, all of it through the log.
- **A check.** A permit verifies the caller's epoch too. Under a lease, only the caller's own code
  stops a replaced caller from dialling.

We expected leases to win `retry-flood`, which has a 30 s outage. At best they removed a quarter of
its failures, because a restarted client needs the directory either way.

Not built: an early release by a replaced device that is still reachable. By estimate it would cut
that takeover to one renewal interval, 20 s. It does nothing after a crash.

The price of permits is the first row: nearly every call that is dialled during a loss of quorum
fails. Established calls and presence continue.

The lifetime later became [3 s](call-datagrams.md).
