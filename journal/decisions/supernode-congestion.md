# A congested supernode must keep its clients

## Problem

Refusing newcomers at the quota was not enough. Two runs showed supernodes losing attached clients to
a full uplink:

- A: `sharp-storm`, 3,000 clients, 120 s, `supernode.uplink_kbps=600`. It never recovered from warm-up.
- B: `cold-start`, where the first supernodes are asked by everyone.

Counting sent bytes by channel showed that the attachment protocol amplified the congestion:

- One client's late keepalive made its standbys tell all their other clients to probe the suspect,
  with a short timeout. In A, 3,436 primaries were lost that way.
- Gossip timed out behind the one-second queue, so supernodes believed that they were cut off and asked
  their clients to leave: over 5,000 moves in A.
- In B a supernode sent up to 520 kB of handshake cookies and 289 kB of attach responses in a second,
  on an uplink of 625 kB/s.

## Options

One run each; each row includes the kept rows above it.

| Change | A: failed calls | A: overload exits | B: overload exits |
|---|---|---|---|
| None | 78.5% | 46 | 3 at 5,000 clients |
| Ping a suspect before announcing it; incoming gossip disproves isolation; admissions and the client target follow the uplink (not measured apart) | 15.8% | 17 | 0 at 5,000 |
| Count paced refusals as demand | 6.7% | 10 | 9 at 20,000 |
| Not kept: accept only 60 new links a second, after the cookie | 6.2% | 4 | |
| Refer refused clients only to supernodes with free slots | | | 6 at 14,000 |
| Limit cookies by the uplink | 4.6% (with a slower promotion rate) | 0 | 0 at 14,000; 0 at 20,000 on two seeds |

The limit after the cookie leaves the cookies themselves unbounded, which were the largest part in B.

## Costs

Verifying a suspect delays the announcement of a real death by 1.5 s. In `cascade` at 20,000 clients,
`orphan_recovery_p99` went from 5.5 s to 7.1 s over these changes. Counting paced refusals probably
adds to the overshoot of a cold start (promotion-rate.md).

A still fails 4.6% of its calls, and the busiest supernode in B still fills its uplink for one
10-second sample. The next step is one scheduler for a supernode's whole uplink, with keepalives and
media first; random-scenarios.md records it, and uplink-estimator.md how its rate is measured.
