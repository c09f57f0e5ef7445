# Sharing a measured uplink, and the pool's reserve

## The relay's budget

Relays stopped at a fixed 42% of the uplink. `cases/relay-capacity` is close to the physical limit: at its
low point 15 supernodes of 1,000 kbit/s each carry about 460 kbit/s of audio and 190 of signalling, and
presence needs about 300. Each row includes the kept rows above it; other modules changed between them, and
single runs are noisy.

| Change | Failed calls of about 565 | Longest presence lag |
|---|---|---|
| Calls may use what measured control traffic leaves (seed 3) | 12 | never repaired |
| Weights 4:4:1 instead of 4:3:3; no hello while keepalives queue; spare audio within the admission budget | 0 | 203 s |
| The level-triggered index | 6 | p99 186 s |
| Copies of audio on standbys get only idle uplink | 1 | p99 84 s |
| Audio is charged as sent, not as reserved | 0 (1 before) | 61 s (103 before) |
| The same with weights 4:4:2, on seeds 3, 6, 8, 10 | 3, 16, 14, 26 | 71, 39, 46, 169 s |
| Signals may run 40 ms ahead of the pace, presence 10 ms; less gossip and fewer standby probes | 0, 18, 6, 16 | 61, 33, 49, 80 s |
| In a full pool a new call has the budget of a call in progress | 0, 1, 0, 2 | 69, 43, 46, 81 s |
| Weights 4:4:1 | 0, 0, 1, 0 | 68, 50, 44, 66 s |
| Pacing at 98% instead of 95% (seeds 3, 10) | 0, 0 | 40, 40 s (77, 69 before) |

Seeds 1-10 then passed, with 7 failures in 5,562 calls and a longest lag of 42 s.

The largest gain was unexpected. Refusing a new call saved nothing, because it came back as a recovery once
it was answered. Its retries meanwhile raised the measured control traffic, which lowered the budget further.

Not kept: a larger share for presence in the admission (22-30%: more failed calls, no shorter lag); three times
the weight for attachments; pausing rebalancing on a busy uplink (no change); a fourfold rate of handshakes (no
change); denying a streaming standby its allowance for probes (no clear gain, and a searching call could then
hear no path at all).

## The reserve

`pool-loss` at 6,000 clients, seeds 1 and 2, before clients detected a mass failure quickly:

| Change | Supernodes | Failed calls | Audio gap p99 |
|---|---|---|---|
| One client per 7 kbit/s, relays at 50% | 31, 30 | 4, 6 | 10.0, 7.2 s |
| Only the weights (8:8:1) and the limit on hellos | 32, 32 | 5, 3 | 7.5, 6.5 s |
| Only 15 kbit/s and 35% | 38, 38 | 4, 6 | 3.3, 6.1 s |
| Only 25 kbit/s and 30% | 62, 60 | 1, 3 | 3.1, 3.8 s |
| Both | 60, 63 | 0, 0 | 1.7, 2.6 s |

A pool of slow links can never reach that reserve, and a lasting deficit used to admit peers that crash. So
the old target remains as the line of a shortage, and only it lowers the threshold that far. The cost is a pool
of up to three times the size where uplinks are near 1,000 kbit/s, and more if many calls are relayed; at 5,000
nothing changes.

Requiring 75% of the pool's mean uplink gave 53 and 54 supernodes and 2 failed calls in two runs; no requirement
62, 59 and 8; 95% gave 52, 55 and 3. With a threshold that fell in 4 s instead of 20 s, a cold start elected as if
there were none. With the later failure detection, removing the limit on hellos changed 1 failed call to 3 in two
runs, which is within the noise.
