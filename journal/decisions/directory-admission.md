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
already draining.

## Real clients against a saturated replica

80,000 production clients start within 0.4 s (`cedarline load --real-clients`), against three replicas
and etcd on one core of a busy machine. Single runs; the machine's speed varied by a factor of two.

| Version, each including the earlier ones | Last grant, s | p99, s |
|---|---|---|
| Capacity counts only admissions | 13.2 | 13.0 |
| It counts refusals too, and slots are booked at the saturated rate | 10.8 | 7.9 |
| TCP requests take the UDP socket's delay; a client with a token waits 300 ms; sign-ins older than 150 ms are dropped | 4.8, 11.0, 6.4 | 4.5, 10.5, 6.1 |
| The same without dropping | 11.5 | 10.9 |

While refusals took the core, the first version measured a capacity near its minimum, booked every
slot at that rate, and then left the replica underused. Dropping matters most in the open loop at 72,000
a second, where the p99 was 1.3 s with it and 3.9 s without.

A client that remembers a near replica used to retransmit, and dial TCP, after 80 ms. At 60,000 starts a
second on three cores, that collapsed the goodput to 33,000, with a median of 1.1 s and the generator
saturated too. With a first timeout of at least 220 ms it was 59,000, with a median of 47 ms.

**The limit.** A refusal is a datagram in and out, about 0.45 of a resume. If CPU time is the capacity
and every client is refused once, goodput is at most 1 / 1.45 = 69% of the peak. Reaching 90% would mean
leaving the excess to overflow the socket, with no retry time for those clients.

## A sustained flood

Those bursts hid a collapse, and their generator was saturated: at 300,000 starts a second it lagged by 4 s.
`tools/measure_overload.py` slows the front end instead. After 3 s at a nominal ten times the peak, the clients
were still not all granted when the run was stopped at 170 s, its set-up included. An unanswered client sends eight
datagrams, three TCP copies and probes, and merely dropping them takes all the CPU time. A refusal is mostly
system calls, so it was not made cheaper; the drops were moved to the kernel.

Grants a second from the replica's counter, duplicates included, in one run each at 30,000 starts a second. The
capacity was roughly 3,000-5,000.

| Version, each including the earlier ones | Result |
|---|---|
| A socket filter, whose share follows the front end's service rate | 0 for 7 s: connections got most turns of the loop, and the UDP queue reached 4 s |
| A shed TCP request closes its connection; probes are shed too | About 1,400, with stalls after each batch of accepts |
| Connections are accepted one at a time | About 2,500 after 3 s; a full socket hid the arrival rate |
| The share falls while the socket is nearly full; no probe passes | About 3,300 after 1 s |

The final runs of that version gave 63% of the peak at 9.7 times the peak. Most is lost after the starts have ended,
when retries keep the replica between refusing and filtering, and in the last clients' back-off of up to 30 s.

**The price.** Filtering causes retransmissions, which keep the filter on. At 72,000 a second in an open loop,
three times the peak, the earlier version answered everything and granted 12% (one run). Filtering from the first
shed datagram left 0.002-2.4% unanswered (three runs). Starting it at 75% shed left 0%, 3.1% and 3.1%, so that
threshold's gain is not shown at this load. Not tried: marking first transmissions, so that the share can ignore the others.

## The flood again

A review found that the filter dropped the probe with which a client checks UDP, and that a rejected TCP request
closed a connection with a pending reply. Both are fixed. Neither explains the goodput: accepting 17 times fewer
connections changed nothing measurable.

The busy loop that slowed the front end left it 6-14% of a core instead of 2%. `bench/throttle` now holds the share
exactly. The table has the replica's counters at 3% of a core and 24,000 starts a second, on a busy machine where
a grant's cost alone varied from 13 to 30 µs. The peak was about 2,400.

| Version, each including the earlier ones | Grants in the first second | Dropped after reading, per grant, in seconds 3-5 | Runs |
|---|---|---|---|
| Before | 360, 314 | 0.51, 1.90 | 2 |
| The filter starts when the queue grows five times as fast as it is read | 692, 783 | 0.44, 0.16 | 2 |
| The share follows the queue delay; drops start at 300 ms | 787, 937, 1,068 | 0, 0, 0 | 3 |

What remains is the start. The front end reads 4,000-6,000 datagrams that arrived before the filter, only to drop
them: two seconds of the slowed core's work, where the socket holds 0.1 s of a whole core's. Granting them would
delay permits by as much. Not built: a second, short socket for new sign-ins, whose overflow would need no controller.

**A wrong turn.** With a threshold of four and hysteresis on granting, one of three runs at 72,000 a second on one
core took a loss of CPU time for a surge, stayed filtered by its own retransmissions and left 1% unanswered. With a
threshold of six, no hysteresis and a check by the first sample, five runs answered everything.

## Four states of zero goodput

The first complete run of the exact throttle, at its default of 2% of a core (984 resumes a second), never ended: after
8 minutes the replica had granted about 6,000 of 49,000 clients and dropped 2.3 million requests. The earlier runs had
read counters for a few seconds only. A temporary log of the pass share, the queue delay and the requests of each kind
in each second showed four states that sustain themselves.

| | State | Fix |
|---|---|---|
| A | The estimator ignored a queue at under 1,000 units a second, so the replica was never "flooded", shed nothing and booked slots faster than it could refuse | A heavy filter confirms the flood, and lowers that floor to 50 |
| B | Requests older than 2 s were dropped but not counted as shed. The filter took them for answers and opened, and their TCP connections stayed: about 7,000 requests a second came over TCP | They count as shed, except session requests |
| C | The filter measured its service time as the gap between datagrams, idle time included. At the least share, 4 datagrams a second looked like a full load, and **an idle replica granted 4 a second for minutes** | Only the time for which the next datagram had waited counts |
| D | A slot's holder was refused above 200 ms and booked again. Behind a queue of seconds it sent up to eight copies, each refused, which kept the queue | It is dropped above 200 ms, so whatever is read can be granted |

Runs on two machines, not alternated; the hosts withheld up to 0.6 core on average. A run is stuck if it granted next to
nothing for over a minute and had not ended at its time limit.

| Fixes | Runs that ended | Stuck | In which state |
|---|---|---|---|
| None | 0 | 2 | A and B |
| B | 0 | 1 | A and D |
| A | 1 | 1 | Probably C, by its counters |
| A, B | 2 | 2 | C |
| A, C | 5 | 1 | B |
| A, B, C | 4 | 1 | D, by its counters |
| All (5d0f10b) | 6 | 0 | |

Six runs do not exclude a rarer state. The goodput of the first 5 s varied from 3% to 86% across these runs, with no
trend, so the fixes gain recovery and not goodput. At 5% of a core, A alone gave 89%, 76% and 75%, and all four 76%, 85%
and 90%. With B alone at 5%, a further slowdown to 1% for 5 s ended by itself. By reading, C does not need a slow
replica, only a flood that takes the share to its minimum and then recedes.

Two wrong guesses: that B was the whole cause, and after one good run, that A was. Lowering the floor always was
rejected, because a log without a quorum would then space slots 20 ms apart.

**The price.** Alternating d34c1c2 and 5d0f10b, a resume took 17.1, 17.7 and 17.3 µs against 16.8, 18.1 and 14.3.
At 72,000 a second on one core both answered everything, and granted 58%, 42% and 92% against 41%, 61% and 75%. A model
that did not write the change found three side effects by reading, none tested or fixed:

- After a pause of over 2 s, a sign-in over TCP that is read during the UDP backlog loses its connection.
- That backlog can start the filter, at a share of 1/4, for a moment.
- A false surge confirms a flood too, so a log that is slow at that time lowers the rate below 1,000 until it recovers.

## Refusals on a half-idle replica

One benchmark run refused 9.2% of its password sign-ins at about 60% CPU use. A short loss of CPU time gives that
symptom: the estimator takes it for the capacity, and then needs 3 s at 5% a window. That run's own cause was not
recorded. With one replica at 3,500 a second for 6 s, stopped for 40 of every 48 ms during 0.5 s, in alternating runs:

| Increase in a window without a queue | Refused |
|---|---|
| 5% | 35%, 28%, 25%, 21%, 33% |
| 30% (chosen) | 9%, 14%, 12%, 9%, 13% |

The slowdown itself covers 8% of such a run. An earlier pair of 8 s gave 2% and 9%: the first never lowered its rate far.

## One controller, and a queue per class

Everything above, from "Measuring capacity" on, describes release 0.1 (0306744). It had a capacity estimator, a second controller
for the socket filter, and ten delay thresholds. With the usual `net.core.rmem_max` of 212,992, its one socket overflowed before
any of them was reached: at 100,000 resumes a second, 18-36% got no answer and 9-30% of permits failed.

A classic BPF program on an `SO_REUSEPORT` group now steers datagrams to four queues. The kernel's overflow replaces the filter,
and the queue's size is the only actuator. Admission is by delay alone, so a wrong capacity estimate refuses nobody; it only
spaces slots. With small buffers, each queue is 19 sockets. A queue in user space was rejected without a run: it would not be
filled while a batch of grants is sent.

### When to refuse

`OverloadTest` runs the real admission on a modelled core, against clients that back off and do not probe. Goodput until the last
grant; the first column has three seeds.

| Rule | 10x for 5 s | 10x for 1 s | 10x for 12 s | 1.5x for 20 s |
|---|---|---|---|---|
| Never refuse while the queue drops | 69-70% | 87% | 86% | 54% |
| Refuse below 6 drops per grant; book at 95% of the capacity | 58-59% | 87% | 75% | 52% |
| The same, with slots after the dropped clients' return | 82-83% | 52% | 77% | 56% |
| Below 8 drops, at 100% | 60-64% | 51% | 74% | 58% |
| Below 8 drops, at 90% (chosen) | 81% | 49% | 86% | 59% |
| Below 4 drops, at 95% | 82% | 76% | 79% | 56% |

No rule reaches 90%: a refusal costs 0.45 of a grant, and a dropped client may stay away for 30 s. Leaving room for dropped clients
costs a short flood much, because it overestimates them. The last rule was rejected by calculation: after one stall it would go on
dropping at 1.2 times the capacity, where everyone can be answered. At twice the capacity, an open loop is answered but gets few
grants (20% of the capacity).

### What real clients showed

Single runs of `tools/measure_overload.py` on a saturated machine, with 10x for 2 s. Each version includes the earlier ones.

| Version | Result |
|---|---|
| Three queues, and a limit on accepts (10x for 5 s) | Never ended. Clients that no supernode answers probe the replica three times a second: 582,000 cookies for 35,000 clients |
| Probes have their own queue and the lowest priority, so they recall clients exactly when there is time | Stalls of 3-10 s: one turn of the loop read thousands of TCP requests, and the limits expired meanwhile |
| The history decays by time, and a long queue limits TCP before it drops | 500-650 grants a second; half the time went to dropping TCP requests |
| A connection with a dropped request is no longer read, and closes after 1 s | 900 a second, then under 300 for the last 3,000 clients, whose copies were each refused |
| Queued copies are dropped, holders of slots are not refused, and dropped probes mean a flood | Ended: 61% |

A wrong guess was that limiting accepts would make closing connections unnecessary. The generator shares each connection among 30
clients, which makes TCP worse than in production.

At ce63b61, with 10x for 5 s, four runs side by side on 8 idle cores each gave 70%, 72% and 70% until the last grant, and 58% with
small buffers, against 25-31% recorded for 0.1. The rate holds at 85-90% of the nominal peak for 40 s. The rest is lost in the last
20 s, probably to probes and to clients that wait for the limit on TCP. With small buffers, 29% of the grants were duplicates:
probably because a slowed turn of the loop reads all 19 sockets, so replies come after the retransmission.

### Small buffers at full speed

Three replicas and etcd on one core, 212,992 bytes, up to 100,000 resumes a second from 50,000 users for 5 s, alternating runs.

| | Answered in 5 s | Granted, thousands | Permits failed | Permit p99, ms |
|---|---|---|---|---|
| 0.1 | 89.9%, 92.5%, 95.3% | 130, 175, 232 | 0 | 584, 1,964, 1,214 |
| ce63b61 | 95.9%, 97.3%, 96.2% | 123, 127, 146 | 0 | 551, 520, 551 |

**The price** is in the grants: the replica now refuses where 0.1 dropped, and this load ignores its slots. It is also beyond what one
core can refuse, so 3-4% still get no answer.

### Small buffers on a slow core

`tools/measure_overload.py --open-loop --default-buffers --peak 900`, three runs each on a saturated machine, not alternated.

| Version | 10x: permits failed | 10x: permit p99, s | 1.5x: permit p99, s | 1.5x: unanswered | 1.5x: granted |
|---|---|---|---|---|---|
| 0.1 | 40%, 0, 0 | 5.4, 4.2, 1.2 | 0.3, 0.5, 0.6 | 0 | 72%, 84%, 25% |
| A batch from each socket (ce63b61) | 0 | 2.2, 1.8, 1.5 | 1.4, 2.1, 2.5 | 0, 9%, 7% | 78%, 58%, 59% |
| A queue's sockets share a batch (chosen) | 0 | 1.4, 0.4, 0.2 | 0.2, 0.2, 0.2 | 2%, 0, 1% | 19%, 21%, 23% |

Permits decide it, at the price of more system calls and far fewer grants in that open loop. With real clients, duplicates fell from
29% to 8%, and goodput stayed at 57% and 56%.
