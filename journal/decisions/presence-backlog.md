# Presence under a backlog

All figures are from `cedarline simulate`, one run each, with five accounts for each online client.
Other modules changed between some of the runs, so small differences are not evidence.

## Contacts shown offline while a supernode loads

`cascade` at 5,000 clients for 100 s. The count is `presence_false_displays`.

| Version | Count | Lag p99 | Lag max |
|---|---|---|---|
| One 10 s timeout for any absent record | 106 | 23.7 s | 39.9 s |
| Retransmissions charged to the budget | 191 | 26.1 s | 36.1 s |
| 25 s for a missing record, 6 s more before a lapse, later reports of moves, and the pacing below | 83 | 27.3 s | 35.0 s |

In the history of the last run, only 2 displays showed as offline a user who had neither restarted
nor set a presence. The rest are presumed to be reports of a crash that arrive after the restart.

With 15% silently dropping supernodes and no victim returning (4,000 clients), the 6 s gave a p99 of
36.6 s. With 3 s, and groups that split at 10 members, it was 31.5 s. The 3 s were kept.

## A small uplink

`sharp-storm` at 3,000 clients for 100 s.

| Uplink, kbit/s | Version | Violations | Lag p99 |
|---|---|---|---|
| 600 | A fixed 25% of the uplink | 1,484 | 152 s |
| 600 | Up to 60% while the relay is idle | 1,174 | 133 s |
| 600 | And back-off of unconfirmed publications | 962 | 111 s |
| 1,500 | The same | 169 | 78 s |
| 1,500 | The same, after a warm-up of 240 s | 6 | 43 s |
| 1,500 | Groups split at 10 members, not 16 (not kept) | 218 | 89 s |

The bound is still missed there. The index gets no larger share, because media comes first.

Two guesses were wrong. Gossip is the largest message type (12 of 42 MB in one interval), but smaller
groups did not help. And when the whole network collapsed at 600 kbit/s, charging the index's
retransmissions did not end that: while the uplinks first saturated, the index sent under 10% of the
bytes, and link handshakes and other responses most of the rest. The charge was kept, since it cut the
peak in `cascade` from 1,810 to 1,508 kbit/s.

## Peaks in a slow storm

`patch-morning` at 10,000 clients for 200 s.

| Version | Mean kbit/s | Max kbit/s over 10 s | Lag p99 | Lag max |
|---|---|---|---|---|
| Always 1,250 kbit/s | 135 | 837 | 14.7 s | 20.5 s |
| 380 kbit/s until churn is high or a backlog has lasted 12 s, with the timeouts above | 119 | 628 | 15.0 s | 16.7 s |

The worst sample is still above 500 kbit/s. Slowing the anti-entropy pass further was not tried: the
repair after a merge or a partition depends on it, and the lag is a promise.

## Staying at the first server

To save a subscription, a client at first kept its server for as long as that was an attachment. The
first supernodes of a cold start then served their standby clients too, and one stayed at its ceiling
for 100 s. `cascade` at 3,000 clients for 120 s with 10% silently dropping supernodes, seeds 6 to 8:

| Server | Violations | Lag max |
|---|---|---|
| The first attachment, for good | 15, 0, 0 | 78.2, 33.3, 34.2 s |
| The current primary | 0, 0, 0 | 45.3, 38.4, 36.1 s |

## One member with every poller

A shortened `patch-morning` at 300,000 clients broke `presence_lag`: 3 of 6,431 samples took 60 to
61 s. One supernode sent 1,300 kbit/s for 200 s, from the warm-up until those contacts appeared. A
traced repeat showed that the split to 64 groups had left it alone in its group, so all 613 other
supernodes polled it. When the group had nine members it still had 756 of 991 pollers, because a
session lasts 3 to 10 minutes.

The first guess was a different skew: a new supernode keeps the first member that it learns of. That
is smaller. In a pool of 835, one of a group's eight members had 413 pollers.

A member now sheds the pollers beyond three times its even share, whatever the cause. In the pool of
835 the busiest member then had 319, in a group of seven. The run at 300,000 was not repeated with
this change. In it, 99% of the 10 s samples of control traffic were under 263 kbit/s, and nine other
supernodes passed 500 kbit/s for 10 or 20 s, at most 830; those were not traced.
