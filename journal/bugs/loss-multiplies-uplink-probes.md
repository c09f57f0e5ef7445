# Loss or delay multiplies the uplink's probes

**Found** by counting datagrams: while a core was saturated, 24 supernodes sent 2,200 to 4,700 probes and echoes a second, against 500.

**Cause.** A supernode probes five times as often while a probe is late or overdue, to confirm a queue. Under loss, or a delay that is no queue of its own, that suspicion never ends.

**Fix.** The extra probes have a burst of 48 pairs, and then one pair a second. Only a detected queue refills the burst.

| | Before | After |
|---|---|---|
| Probes of one supernode in 60 s with 30% loss; 480 without | 1,354 | At most 640 |
| Probes a second of a simulated pool with 20 to 40% loss; 540 without | 2,385 | 758 |
| Time to yield to the owner's upload with 1% loss, p90 of 100 runs | 1.05 s | 1.05 s |
| The same with 10% loss, which is the cost | 1.09 s | 1.30 s |

The saturated core was not measured again.

**Test.** `EstimatorTest.LastingLossRaisesTheRateOfProbesByAtMostAThird`.

**A lead.** In those runs, with a buffer of 100 ms and an upload that takes 90% of the link, the estimate of 2,000 kbit/s mostly did not fall below 1,200 within 20 s, before and after. Not traced.
