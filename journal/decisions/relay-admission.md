# Relay admission when the pool is short of uplink

## Problem

Every call reserves two relays and most calls go direct, so standbys must be overbooked. The first version
had one admission limit, and asked calls to move when standbys that became active exceeded it. Under a
shortage it dropped calls and filled the uplink queues, which delayed rings by seconds.

## Measurements

`cedarline simulate scenarios/sharp-storm.toml` for 100 s with 3,000 clients, 60% symmetric NATs, 40 calls
per user-hour of 60 s each, and `contacts_mean = 5`. That is twenty times the scenario's call rate, and it
arrives before the pool has grown. One run each, and each row includes those above it. Other modules
changed between rows 2, 3 and 4, so those differences are not this module's alone.

| | Change | Failed calls | Dropped | Uplink drops |
|---|---|---|---|---|
| 1 | One limit of 65%, no ceiling on forwarding | 7.9% | 12 | not read |
| 2 | Priority by purpose, standbys revoked when full, forwarding capped at 73% | 6.7% | 1 | 242,437 |
| 3 | Slower signals from calls without a path | 8.1% | 1 | 265,063 |
| 4 | Forwarding capped at 60%, signals at 15% instead of 25% | 1.2% | 1 | 8,461 |
| 5 | A refusal names another supernode; clients try more before they pause | 0.11% | 0 | 0 |

Row 3 was a wrong guess. A count of bytes by channel then showed 18 MB of signals on links, against 55 MB
of index records and 41 MB of attachment traffic. The index may take 25% of the uplink, so the ceilings had
summed to 123%.

## Left to do

With `uplink_kbps = 1200`, the default NATs and 24 calls per user-hour of 20 s, 9.2% of calls still fail
(14.5% in the first version), and none is dropped. In a run of row 2, control traffic alone was 836 kbit/s at
the start, and the failures ended as the pool grew. Fixed shares cannot cover that: a supernode needs one
queue for its whole uplink, with priorities. random-scenarios.md records that scheduler and its results,
and uplink-sharing.md the end of the fixed shares.
