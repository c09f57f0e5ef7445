# `consumer-flash` at 300,000 clients

## Questions

Written before the runs. [The only earlier run](time-at-full-size.md#past-the-limit-consumer-flash) never recovered. One machine cannot hold a process for each of 9,000 eligible peers.

1. After 90% of 300,000 clients restart within 10 s, when are 95% callable again? The downtime alone takes until 50 s, and the target is 120 s.
2. Does the pool stay near its size, and do the machines return to their idle share?

A rehearsal on four client machines, with the same load on each, comes first. It checks the scripts, and shows how many cores a machine needs.

## Answer of the first two runs

**The network did not recover.** 37% were callable at 300 s. The supernodes did recover: 98% of the clients had one at 80 s, and the pool peaked at 1.2 times its size. But the directory lost its quorum, and the witnesses confirmed only about 170 sessions a second.

## The runs

Virtual machines on shared hosts, whose packets pass a tunnel in user space with one thread. The restart begins at 10 s.

| Run | Machines | Code | Result |
|---|---|---|---|
| Rehearsal, 8,572 clients, seed 9001 | 4 of 4 cores, and six replicas of 2 | da49a04c | 99% callable at 70 s, and none of 171 calls failed. Invalid: it lagged by 4.5 s, at a median steal of 32% |
| First, seed 9301 | 140 of 5 cores, and six replicas of 6 | 658e72a8 | Every client machine ran out of its 16,384 ephemeral ports at about 60 s. Until then it was like the second |
| Second, the same seed | The same, with 44,600 ports | With "Try charging background retransmissions by the network's size" | Below, and in [the report](consumer-flash-9301.json) |

They took 348 core-hours. The run of 0.3 had two cores on each client machine, so it is no baseline for the product's changes. None was run.

| Second run, at | 0 s | 40 s | 50 s | 60 s | 80 s | 120 s | 180 s | 300 s |
|---|---|---|---|---|---|---|---|---|
| Clients with a supernode, in thousands | 300 | 58 | 143 | 245 | 295 | 296 | 296 | 296 |
| Signed in, in thousands | 300 | 59 | 69 | 71 | 74 | 81 | 90 | 110 |
| Supernodes | 1,672 | 346 | 388 | 955 | 1,835 | 2,006 | 1,979 | 1,803 |

70% of 5,639 calls failed, and no established call dropped. No replaced session won. The run is invalid: workers lagged by up to 2.4 s, there were 4,978 late sign-in outcomes and 1,042 violations of `no_stale_ring`, and **no write could be read back**, because
the directory never returned. The examples of those violations are late replies; I did not read all. Presence lagged by up to 170 s.

| Median share of the cores | Clients: before | 40 to 80 s | 120 to 180 s | Replicas: before | 40 to 80 s | 120 to 180 s |
|---|---|---|---|---|---|---|
| User space | 3% | 21% | 9% | 6% | 16% | 12% |
| Kernel | 16% | 37% | 27% | 13% | 38% | 38% |
| Waiting for the hypervisor | 5% | 5% | 6% | 15% | 13% | 14% |
| Idle | 75% | 37% | 55% | 61% | 31% | 36% |
| The tunnel's thread, of one core | 25% | 70% | 50% | 18% | **96%** | **96%** |
| Datagrams sent each second | 5,200 | 30,500 | 15,700 | 1,200 | 12,800 | 1,800 |

## What stands in the way

**1. The clients' packets fill the replicas' links, which Raft shares.** From about 45 s the tunnel's thread was saturated, at roughly 70,000 packets a second. A replica first logged `no quorum` at 50 s, and one was still electing leaders at 205 s.
Admission sees no overload, because the packets wait before its socket. Faster links would raise the threshold, but nothing in the product lowers the load once it is passed. Samples of one replica's packets:

| Kind | 40 to 60 s | 120 to 175 s | Why it lasts |
|---|---|---|---|
| TCP, about 40% of it SYN | 18 to 53% | 51 to 78% | A silent directory makes clients dial it. The budget counts a connection as one datagram, and the kernel repeats each SYN |
| Session requests | 9 to 43% | 10 to 24% | Not separated. The harness's probes made 1.2M dials, about 5,000 a second, and each can ask the directory |
| Takeover notices, outgoing | 2 to 36% | Under 3% | Probably repeated while their acknowledgements are lost |
| Resumes | 1 to 6% | 3 to 7% | |

**2. Witnesses cannot confirm a flash.** Without the directory, a restarted device needs them to sign in. A witness confirms at most 200 a second, a limit that was sized for 30% in 20 minutes. About 120 witnesses served, so three or four rosters
could confirm 600 to 800 a second, and would need five minutes. [Most rosters probably had too few leases](../bugs/witnesses-confirm-too-few.md).

Neither shows in small runs. 30,000 simulated clients are callable at 70 s, on this code and before it. 12,000 whose directory is killed at 43 s reach 87% at 90 s. The simulator's replicas have no link to fill.

## Attempts

| Attempt | Result |
|---|---|
| Budgets for [hellos](../decisions/send-budget.md), [directory requests](../bugs/silent-directory-multiplies-load.md) and [promotions](../decisions/replacement-budget.md) | Kept. The pool no longer doubles, and the client machines keep idle time; they also have more cores. In the first run a replica still received 36,000 to 87,000 datagrams a second |
| A background datagram costs up to four units in a large network | Reverted. The replica that I read received 21,000 to 66,000 in the same period, but the links stayed full. I had not counted TCP |

**Wrong guess.** When the first run stalled, I suspected the new promotion budget. The harness counts a client as attached only once it is signed in.

Not tried, in the order that I would try them:

1. Dial a replica over TCP only if UDP is suspect toward supernodes too, and charge a connection as its packets.
2. Let a device whose supernode reports a silent directory leave the directory alone before its confirmation, as it does afterwards.
3. Find the witnesses' missing capacity, and raise their limit to what their uplinks carry. [Done since](../bugs/witnesses-confirm-too-few.md).
4. Bound the harness's probes of a start that takes minutes. That would lower the harness's load, not the product's.

## One core

With 4,500 clients on one core, 95% had signed in and attached about 160 to 170 s into the run, whose restart begins at 40 s. That was so before these changes and after them, in single runs on a busy machine; [a quiet one](overload-side-by-side.md) shows a gain. TCP connections fell from 940 to 310 a second at the peak, and hellos from 3,200 to 1,900.
The eligible peers' processes took 60 to 80% of the core, and the shards with all other clients 20%. The harness's weights are unchanged.

## The third run

Its questions, written before it: with [the limits on a silent directory's load](../bugs/clients-keep-full-links-full.md) and the witnesses' new rates, does the directory keep or regain its quorum, and when are 95% callable?
It follows [the outage](outage-at-full-size.md) on the same machines.

**The network recovered, in a valid run: 95% were callable at about 135 s, against a target of 120.** The seed and sizes were those of the second run, and the code was 983613d9. It took about 165 core-hours. [The report](consumer-flash-9301-third.json) has every figure.
It is one run, with several changes together.

| At | 40 s | 60 s | 80 s | 90 s | 100 s | 120 s | 130 s | 140 s | 150 s |
|---|---|---|---|---|---|---|---|---|---|
| Signed in, in thousands | 69 | 98 | 114 | 128 | 189 | 214 | 275 | 297 | 300 |
| Failed calls of the next 10 s | 59% | 81% | 71% | 71% | 71% | 19% | 2% | 0.3% | 0 |

36% of 5,624 calls failed, against 70%. None dropped, all 737 writes were read back, and the pool peaked at 1.1 times its size. The verdict is still a failure:

- There were 2,144 violations of `sign_in_deadline`, and 635 late replies to `call`, which are all of `no_stale_ring`'s. Nearly all were on the 15 machines that lagged by over 0.5 s.
- One replaced session ended after 7.9 s, not 5, while the directory was returning and the device changed its supernodes. Not traced further.
- Presence lagged by up to 105 s.

**What stands in the way.** The replicas' tunnels were full from 45 to 62 s. The limit then cut one replica's input from 70,000 to 20,000 datagrams a second. But the replicas needed until 92 s to apply the log that had piled up, and served nobody meanwhile.
When they did, all waiting devices came at once, and the same followed from 102 to 118 s. The witnesses signed in only 500 to 1,400 a second. Not tried: spreading the requests at the directory's return, and finding what that log holds.
