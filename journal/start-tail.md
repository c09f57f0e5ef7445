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

## Changes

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

## Result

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

Links, call signals and the directory client still have their own rule for falling back to TCP. The probes
settle the protocol before the first link or signal, so the other two are not on this path.
