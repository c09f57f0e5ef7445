# Admission and retries

## Problem

In `retry-flood`, 6,000 clients return during a 30 s pause of the directory, which then admits 100 a
second. The last cannot be served before about 82 s. Every slot that is booked and not used adds to
that, and every attempt adds to an amplification that must stay at or below 5.

## Booking each client once

A paused replica wakes to requests from attempts that have ended, and each client has sent to all
three replicas. Booking them all would triple the queue (an estimate). So a replica books a slot only
for a request that returns a cookie, the client returns only the first cookie, and a cache of recent
clients absorbs retransmissions. Capacity that stays unused for 300 ms goes to clients without a slot.

Back-off bounds of 4, 16 and 30 s were estimated to give 4.5 attempts per client, and 6, 24 and 30 s
4.2. Only the second was run. The price is a mean wait of 3 s after a first unanswered attempt.

One run of `simulate scenarios/retry-flood.toml` at commit 84345c1 gave `time_to_callable_p99` 83.3 s
and `directory_amplification` 4.27.

In `AdmissionTest`, 240 clients restart against a capacity of 12 a second. With booked slots all are
signed in within 25 s, with at most 2 attempts each on average. Under the naive policy 60 are signed in
after 90 s, with over 10 attempts each: every later reply answers an attempt that has ended.

## Measuring capacity

`CapacityEstimatorTest` offers 100,000 sign-ins a second to a modelled server that handles 10,000,
and judges seconds 10 to 30.

| Rule while the queue delay is above 20 ms | Longest queue delay | Goodput |
|---|---|---|
| Multiply the rate by 0.9 every 100 ms | 1,447 ms | 76% |
| Set it to 85% of the service rate that the queue's growth implies, and hold it while the queue drains | 330 ms | above 90% |
| The same, down to 50% for a long queue (chosen) | under 100 ms | above 90% |

The first rule reacts too slowly to a tenfold excess, then keeps lowering the rate while the queue is
already draining. The estimator has not been measured on a saturated real replica.
