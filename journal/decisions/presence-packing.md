# Packing presence, and its traffic peak

## Problem

At 8 million online, presence may take 5 KB for each simulated client, and a supernode's control traffic
500 kbit/s. **Neither is met.** All runs are `cedarline simulate`, once each, on a busy machine with 32 AMD
EPYC cores. Two temporary patches imitate parts of that size:

- *One group:* 15,600 clients whose 80 supernodes form one of 512 groups and host the rest, with a warm-up
  of 160 s, then 7.5% restarting in 300 s. Tables and pollers have their full size, links do not.
- *Many groups:* about 1,100 supernodes of capacity 8 in 512 groups. Links have their full number, but
  groups have about two members and are often empty.

## Memory

| Change | Bytes before | After |
|---|---|---|
| A record entry has a 6-byte pointer and an 11-bit sort key, and reads its user from the record (78 for each client) | 18 | 8 |
| A watch, likewise (10) | 18 | 10 |
| A contact refers to an interned row of about 65 bytes, which about ten lists share (50) | 33 | 8 |
| An idle stream has no queues, and a closed one is freed (4) | 160 | 88 |
| A session (2.6) | 128 | 96 |

These are sizes by calculation; each change's own gain was not profiled. The packing left the history of
`sharp-storm` at 4,000 clients identical. Its cost in CPU time was not isolated. Erasing a split's leftover
records early cut a member's mean table from 3,672 to 2,084 records at 100,000 clients.

Sampled heap profiles of one group then gave 7.2 KB for each client at the end of the warm-up and 5.5 KB
later, without strings that libprotobuf frees out of the profiler's sight. With many groups, links took
1.2 KB for each of a full-size supernode's 200 clients. Streams that pollers have left are a large part of
the peak.

## Traffic

| One group | Samples over 500 kbit/s, of about 3,150 | Max kbit/s | Lag p99 | Lag max |
|---|---|---|---|---|
| Before | 21 | 2,352 | 20.8 s | 29.6 s |
| Transfers use spare budget, sources share bytes, and members shed sooner (6e1b8b5) | 5 | 1,075 | 19.8 s | 29.4 s |
| The same, with other modules' later changes | 49 | 969 | 21.8 s | 30.4 s |

The old peak was a new member's table: its batches counted as a backlog, which raised the rate, at which
the transfer then ran. The remaining peaks have up to 420 kbit/s of ordinary gossip. The patch sends the
publications of a departed supernode's 600 clients to one group instead of 512, which probably causes
them; that was not verified. A first run blamed the index for roster pings that the patch itself caused.

## Reverted

| Commit | Change | Result |
|---|---|---|
| 01673bf | A joining supernode fetches a group's roster before it polls | Handshakes charged in its second 10 s: 23 kbit/s, against 137 in one sample before |
| 438b019 | Transfers keep a minimal rate, and stay out of a rate that a backlog has raised | One group: 21 samples over 500, max 1,077 |
| 3bf50cd | A new pass when a group falls to this one | Its test fails without it: 51 of 60 records |

With all three, `cold-start` at 5,000 clients for 130 s had a lag p99 of 67 and 49 s with seeds 2 and 3,
against 49 and 42 s before any change of pacing, and 38 s with seed 3 at 6e1b8b5. The second is the
suspect; they were not run apart. The third fixes a real defect, and has since returned alone.

With many groups and 8% of the supernodes restarting in 60 s, the worst lag was 52 s at 6e1b8b5. With
the first change, 2 of 2,226 samples were never shown; with all three, 5 of 2,270 took up to 126 s.
Those five were not traced.

## Datagrams

By estimate, polls are 0.27 requests for each client-second at 8 million, most of the index's. The 60 s
bound leaves their cycle no room to grow. Omitting 16 pings after an isolated failure should save about 6%
of the index's events. Pairing sessions, so that one exchange polls in both directions, would halve polls
and links; it was not built.
