# The slowest starts

## Problem

`time_to_callable_p99` was 1.27 s in `patch-morning`, against a goal of 1 s. Everything here is simulated,
with one run for each figure.

A round trip takes 20-200 ms: 110 ms on average, and 65 ms to the nearest of three. Two paths run side by
side from the start, and the ring follows the later one by 2.5 round trips (invite, reply, first packet).

| Path | Serial round trips until the callee's supernode has both the callee and the invite |
|---|---|
| Callee, resume | 2.5: sign-in 1, hello 1, attach 0.5 |
| Callee, lost state or new device | 3.5, of which the first lasts at least the 150 ms of Argon2id |
| Callee, UDP blocked | 2 more, for two TCP connections; without state also the timeout that reveals it |
| Caller | 3.5: lookup 2, hint 1, invite 0.5; 2 more if a second member was asked |

The guess was the callee's handshake. For a resume, which is four starts in five, it was the caller.

## First changes

6,000 clients with 10 contacts each, of which 85% restart in 90 s and return after 25-30 s. A fifth lose their state,
which is the share of password sign-ins in `patch-morning` with its churn. All of about 4,990 starts are
probed, so the goal is at most 49 over 1 s. The first row already has held invites and 125 ms hint polls.

| Change, on top of those above | Over 1 s | p99 |
|---|---|---|
| None | 202 | 1.13 s |
| A password sign-in probes all replicas, over TCP too after 140 ms | 120 | 1.09 s |
| A session's first hint goes to all replicas (replaced by the last row) | 105 | 1.08 s |
| A lookup goes to the nearest attachment | 93 | 1.07 s |
| The hint is fetched after 300 ms without an answer of the index, not 700 ms | 84 | 1.06 s |
| The challenge is repeated at the replica that answered the probe (kept only for TCP) | 76 | 1.04 s |
| Invites go to all hinted supernodes at once | 66 | 1.03 s |
| The device stores its nearest replica and that round trip | 48 | 1.00 s |

| Tried apart | Over 1 s | Verdict |
|---|---|---|
| A first miss is answered at once (4,282 starts after 60-240 s) | 38 to 36; the median falls 19 ms | Kept: it also saves a handshake |
| A resume over TCP goes to all replicas | 76 to 77 | Rejected |
| Hint polls every 80 ms | 76 to 78 | Rejected |

Costs: a password sign-in sends three probes, and a survey six; `make bench` does not send them. Choosing
strictly the nearest replica would send every client to one replica of a single site, hence the margin of 20 ms.
The stored round trip also made a resume retransmit after 80 ms, which overloads a busy directory, so a sign-in's
first retransmission waits at least 220 ms. The other figures here predate that; at 9f9f026 the last row is 58 and 1.02 s.

## Result of the first changes

```sh
cedarline simulate scenarios/patch-morning.toml --out out --probe-sample 1 --media-sample 0.1 \
  --set population.online=12000 --set population.accounts=60000 \
  --set traffic.calls_per_user_hour=8 --set traffic.call_duration_mean=10s
```

At 2a11da9 no call of 38,981 failed. The median start took 0.60 s and the p99 **1.02 s, which misses the goal**.
In `sharp-storm` with 5,000 clients, none of 11,797 calls failed over three seeds, and the p99 was 1.07-1.09 s.

| Start | Count | Over 1 s | Median | p99 |
|---|---|---|---|---|
| Resume after a restart | 3,490 | 15 | 0.58 s | 0.94 s |
| Resume of a churn arrival | 349 | 5 | 0.59 s | 1.02 s |
| Resume, UDP blocked | 150 | 4 | 0.66-0.74 s | |
| Password | 838 | 25 | 0.66 s | 1.09-1.12 s |
| Password, UDP blocked | 38 | 9 | 0.80-0.96 s | |

Of the slowest 49, 13 spent most of their time in a password sign-in, 1 in a resume, and 35 in the attach or the
invite. 14 fell in the 60 s without a replica, 5 of them just after the leader's loss. What is left is a lost datagram or a
dead replica on a path of five to eight round trips. Ringing before the caller's first packet would save two of
them, but that packet is the protection against replayed invites.

## Causes, from traces

Temporary traces timed each step of each start at both ends. A slow start counts under the first row that applies;
from the fifth row on, under the step that most exceeds its usual time. *Small* is the run of 6,000 clients above.
*Fault* adds the loss of the leader's disk from 40 s to 100 s, which covers two thirds of its starts. *Sharp* is
`sharp-storm` with 8,000 clients and 10 contacts each. Each cell is the slowest 1%, at a8477fc and then after the changes below.

| Cause | Small | Fault | Sharp |
|---|---|---|---|
| The first prober fell silent, presumably restarted; the next dials at 0.5 s | 13, 19 | 5, 12 | 0, 2 |
| The index still names the old session's supernodes | 0, 2 | 0, 1 | 18, 10 |
| The callee has no UDP | 14, 12 | 17, 15 | 2, 5 |
| The caller has no UDP | 4, 4 | 3, 3 | 0, 2 |
| Password sign-in | 14, 4 | 22, 12 | 2, 2 |
| Resume | 1, 3 | 2, 2 | 1, 1 |
| Lookup, attach, handshake or permit | 5, 7 | 2, 6 | 1, 2 |

## Second changes

Each row is one run of about 5,120 starts, on top of the rows above. Unrelated commits landed between them, and
a count varies by about its square root.

| Change | Small: over 0.9 s, p99 | Fault: over 0.9 s, p99 | Cost |
|---|---|---|---|
| None (a8477fc) | 164, 1.04 s | 537, 1.20 s | |
| Retransmissions go to the nearest replica left; the proof's timeout is its round trip and 60 ms, not 300 ms (b735ab3) | 164, 1.01 s | 547, 1.15 s | |
| The hello overlaps the sign-in, which proposes its supernodes (8846702) | 109, 0.98 s | 377, 1.11 s | A hash lookup for each proposal, and a pool sample for each challenge |
| One rule for the fallback to TCP (75053d4), with no gain intended | 87, 0.96 s | 324, 1.08 s | |
| The first packet to an unindexed callee goes through all its supernodes (153f54f) | 67, 0.93 s | 258, 1.07 s | Three more signals and their replies, in such calls only |
| A probe returns a device to its nearest replica; it stores the second nearest (4d51d61) | 71, 0.93 s | 250, 1.07 s | 0.2 to 0.4 more directory datagrams for each start. Only the median gains, 16 ms |
| The hint follows the index's answer by 350 ms, not the dial by 700 ms (96452db) | 63, 0.91 s | 259, 1.10 s | In *Sharp*, p99 falls from 0.99 s to 0.94 s. An estimated 0.5% of ordinary calls, nearly all from callers without UDP, take that long to get a reply |

| Rejected | Reason |
|---|---|
| Hint polls every 50 ms | 0.89-0.91 s against 0.91-0.92 s over three seeds, for 2.5 times the hints in the first 1.5 s of each call to an offline user |
| The hint beside every lookup | It would save the lookup's median of 140-180 ms, but put the directory into every call. Not built |
| Hints from a replica's own state, without the log | An estimated 25 ms, but answers would no longer be linearizable. Not built |
| Each resume to two replicas | It doubles the directory's work in a storm. Not built |
| Always propose the nearest attachment | A supernode near to everyone would gain clients with each restart, so the last proposal is left out. Not built |

## Result

| Run | Before | After |
|---|---|---|
| Small, p99 | 1.04 s | 0.91-0.92 s over three seeds; 0.93 s with the probe's fix below |
| Fault, p99 | 1.20 s | 1.10 s |
| Sharp, p99 | 1.07 s | 0.94 s |
| `patch-morning` with 12,000 clients, by the command above, p99 | 1.02 s at 2a11da9 | **0.93 s**; none of 38,928 calls failed |
| `cascade`, 5,000 clients, four seeds: p99; amplification | 1.06-1.28 s; 1.13-1.31 | 0.92-1.07 s; 1.19-1.22 |
| `retry-flood`, 5,000 clients: p99; amplification | 84 s; 4.28 | 84 s; 4.14 |
| `cold-start`, 5,000 clients: mean amplification of 12 seeds, and of 14 others | 1.75, 1.79 | 1.79, 1.80 |

Of the slowest 48 in `patch-morning`, 27 have an end without UDP, which pays a round trip for each connection and
over 200 ms for each loss. 15 of the slowest 49 fall in the minute without a replica. A dead replica still costs
the resumes that begin there 220 ms: a shorter timeout cannot tell it from a busy one.

## A gap in the metric

With `--probe-sample 1`, `cold-start` passed with a p99 of 0.6 s, from 2 samples. A sample opened only at a dial, and
a host that was being probed never dialled, so nobody did. A sample now opens at the start, so such a run fails.
Letting those hosts dial as a last resort gave it 5,019 samples and a p99 of 13.3 s, against 9.9 s at the default share.
That was reverted: a host that dials is busy, and its busy reply closed its own sample without a ring.
