# Supernodes that are short of CPU time

## Problem

Real storms on too few cores failed 12% to 72% of their calls ([storm-cpu.md](storm-cpu.md)), but the
simulator charged peers nothing, so the loop could not be isolated. It now can:

```sh
cedarline simulate scenarios/sharp-storm.toml --supernode-cpu 0.03 --out out \
  --set population.online=3000 --set population.accounts=15000 --set duration=120s \
  --set traffic.calls_per_user_hour=10 --set traffic.call_duration_mean=10s
```

Every figure is from one such run, of about 830 calls, with seed 2 unless stated. The costs of the model
are estimates, so the shares show a shape, not a hardware requirement.

| Share of a core | Failed calls before | Amplification before | Failed calls at 2a11da9 | Amplification |
|---|---|---|---|---|
| 4% | 62 | 5.4 | 0 | 1.11 |
| 3% | 159 | 9.8 | 0 (17 and 1 with seeds 1 and 3) | 1.12 |
| 2% | 617 | 35 | 27 | 1.67 |
| 1% | 849, and no recovery | 35 | not run | |

The right half also includes the presence index's deferred verification and paced greetings.

## The loops

The guess was public-key work. A count of datagrams by channel at 1% showed that retransmissions cost more:

1. A slow supernode's ping of a suspect timed out in its own queue. It then asked every shared client for a
   keepalive, with retransmissions: 8,400 datagrams a second in a pool of 15, against 275 before.
2. Presence greetings were repeated without end: up to 39,000 a second, after the first loop had subsided.
3. Each overdue keepalive made the client probe its other supernodes, and each queued copy was answered.

## Changes

Failed calls at 2%. Other work landed between the groups, so compare only within a row.

| Change | Without | With |
|---|---|---|
| Deferring presence and dropping handshakes by queue delay | 617 | 69 |
| The same, once greetings were paced and suspects announced in one datagram | 394 | 28 |
| A quota of 0 during lasting delay, at three commits | 69, 24, 28 | 81, 41, 18 |
| No answer to queued copies of a keepalive (sum of seeds 1-3) | 204 | 152 |
| At most one round of probes in 4 s (the same) | 204 | 147 |
| Both (the same) | 204 | 120 |
| Admitting standbys during lasting delay (the same; rejected) | 173 | 165 |
| Announcing a suspect to a fifth of its clients (the same; rejected) | 173 | 119, and a dropped call |

The quota of 0 gains nothing measurable here, where every supernode is equally slow. It is kept for one
slow supernode in a healthy pool, which must stop attracting clients; only a unit test covers that.

The delay comes from the kernel's timestamp of each datagram. Timer lateness was rejected without a trial:
an event loop serves timers between batches of datagrams, so they are punctual however long the socket's queue.

## Left

At 2%, hellos and handshakes take about 45% of the pool's busy time in the worst 12 s, and presence lags by
up to 87 s. A dropped hello names no retry time, and its sender repeats it. A refusal would double the cost
of each hello, and was not tried.
