# Where the time goes at full size

## Questions

Written before the runs. One machine of 32 cores holds 300,000 clients only with shared signature checks and without a process for each eligible peer, so it cannot answer these:

1. In `consumer-outage` with a power cut, how long does a restarted client take to become callable, beside the least that its links allow, and what does it wait for? Which are the last?
2. What stalled eight machines for 3 to 8 s in the run of version 0.2: the machine, or the harness?
3. Do witnesses, which have run with at most 20,000 clients, carry 300,000 through the outage and the directory's return?
4. What breaks first in a storm that is far sharper than the reference storm?

The size is the smallest known to work: 140 client machines of 2 cores, because a machine's ephemeral ports suffice for about 3,000 clients, and six replicas of 4 cores.

## The run

`consumer-outage`, seed 5301, `--warm-up 380s`, on the protocol of d3a7b77e, before any speed work of 0.3. Seven client machines lost power at 483 s and rejoined at 544 s. The directory was away from 720 to 1,020 s.
The machines were virtual, on shared hosts, and their packets passed a tunnel in user space. [The report](consumer-outage-5301.json) has every figure; `tools/report_time_use.py` made the tables.

**The run is invalid:** workers lagged by up to 13 s. Its figures include that lag.

### Requests

The storm's length is the scenario's, so the main job's time is that of its requests. The limit counts only propagation: the mean round trip is 151 ms, with the slow access links. A restarted host also handles each input up to 150 ms late,
which adds 75 ms to each of its inputs. Times of a start count from when its link is up.

| Request, in s | Count | Limit | How counted | Median | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|
| Restart to attached | 76,195 | 0.23 | One round trip, one late input | 0.58 | 1.16 | 2.34 | 26 |
| The same, without the directory | 24,366 | 0.23 | | 0.64 | 1.29 | 2.59 | 330 |
| Restart to signed in | 76,136 | 0.31 | The same, and a commit of 85 ms | 0.76 | 1.19 | 2.53 | 29 |
| The same, without the directory | 24,354 | 0.38 | Through a supernode to the witnesses: two round trips | 1.26 | 2.55 | 4.89 | 329 |
| **Restart to first ring** | 7,239 | **0.77** | Attached, then an invite and a permit: two round trips, a commit, two late inputs | **1.80** | 2.73 | 5.63 | 282 |
| The same, without the directory | 2,277 | 0.83 | Three round trips after the attach | 3.00 | 4.80 | 8.73 | 231 |
| Password to signed in | 34,456 | 0.54 | Two round trips, a commit, 150 ms of hashing | 1.52 | 16.5 | 35.4 | 356 |
| **Dial to ring** | 39,490 | **0.46** | A stranger: five one-way delays and a commit | **0.97** | 1.98 | 2.59 | 4.3 |
| The same, without the directory | 8,636 | 0.60 | Lookup, invite and permit: eight one-way delays | 1.27 | 2.21 | 2.67 | 4.8 |
| Answer to audio | 48,140 | 0.15 | One round trip | 0.34 | 0.57 | 0.84 | 8.5 |

So the medians are 2.1 to 3.6 times their limits. Only 8 of the calls were to a contact: at this size, the stranger's path is the one that matters.

### Phases

When each machine's last client had finished, in seconds of the run.

| Phase | Earliest possible | Half of the machines | 90% | Last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Warm-up: all attached | Paced by the harness | -21.9 | -9.1 | -8.1 | 1 s | Lagging workers postpone starts. The hypervisor took over half of the last machine's cores |
| Storm: all attached | Up to 1,485, by the schedule | 1,457 | 1,473 | 1,482 | 9 s | Their downtime was the longest |
| Resumes after the directory's return | 1,021 | 1,030 | 1,036 | 1,123 | 87 s | Not traced |
| 4,510 password sign-ins that had waited for it | 1,021 | 1,070 | 1,081 | 1,096 | 15 s | Not traced one by one. The replicas dropped 382,000 datagrams in that minute while a third of their CPU was idle |

### Machines

Shares of the cores from 0 to 1,473 s, from `tools/sample_machine.py`. The process rows overlap the kernel's, and include stolen time.

| | 133 client machines: median | 90% | 6 replicas: median |
|---|---|---|---|
| Computing, in user space | 16% | 19% | 9% |
| In the kernel, mostly sending and receiving | 42% | 46% | 20% |
| Waiting for the disk | 0% | 0% | 1.5% |
| Waiting for the hypervisor | 13% | 23% | 12% |
| Waiting for a packet or timer | 31% | 43% | 60% |
| The product and harness | 21% | 25% | 12% |
| The machine's own network tunnel | 39% | 42% | 18% |
| Datagrams sent each second | 6,150 | 7,550 | 1,800 |

A request therefore waits for round trips and timers, not for a machine. The machines' work is in datagrams: 2.9 a second for each client, at 190 µs each.

### Calls and promises

| Period, in s | What happens | Failed calls | Machines that lagged by over 1 s, in its worst minute |
|---|---|---|---|
| 0-480 | The storm | 27 of 17,633: 0.15% | 10 |
| 480-600 | The power cut, and 15,000 password sign-ins at once | 175 of 4,070: 4.3% | 89 |
| 600-720 | The leader's disk is wiped | 28 of 4,223: 0.66% | 8 |
| 720-1,020 | No directory | 298 of 10,522: 2.8% | 18 |
| 1,020-1,080 | Its return | 195 of 2,129: 9.2% | 61 |
| 1,080-1,620 | The storm's end | 79 of 19,269: 0.41% | 9 |

Of the 800 failures, at least 229 had an end that was not signed in. No write was lost and no replaced session rang; 15,973 calls rang without the directory.

| Violations | Cause |
|---|---|
| 869 late replies to `call` | Each came within a second of lag on its machine |
| 2,185 late sign-in outcomes; 2 dropped calls; 2 replaced devices that learned of it after 5.2 and 5.3 s | Not attributed. The last four fall into the directory's return |
| 23 of presence, by up to 338 s | **The product's.** In the 20 examples, a device had its session but not yet its lists when the directory failed. It then neither rang nor showed presence. [Since fixed](../bugs/session-without-lists.md) |

Clients that restarted in the outage also repeated their hint update every 15 to 25 s, so `directory_amplification` was 5.6.

### What stalls

No machine froze. In 146 machines and 35 minutes, the longest delay of a real-time thread was 0.37 s on one core, and of a buffered write 3.9 s on a machine that had no idle time. I had expected freezes of whole machines,
or workers that wait for the disk. The histories were in memory this time, so the second remains possible for the earlier run.

On the four worst machines that I looked at, lag coincided with no idle time: the hypervisor took up to 70% of the two cores, or a wave of sign-ins added half to the datagrams. The workers then waited for a core for 85 to 97% of the time.
That is rightly an invalid run, and the freeze monitor excuses none of it. **The next run needs four cores on each client machine.**

Two rehearsals on ten client machines saturated them too. With a warm-up of 70 s they ran out of ephemeral ports. With 30% restarting in 100 s, the pool doubled and had not recovered 90 s later.

## Past the limit: `consumer-flash`

The same machines, seed 5302, `--warm-up 340s`, with the cold standbys and the first changes to outages. 90% of the clients restart in 10 s, and return within 50 s. [Report](consumer-flash-5302.json).

**The run is invalid, and the network never recovered.** From 45 s on no machine had idle time, workers lagged by up to 96 s, and one machine's workers did not exit in time. 92% of the calls failed. No replaced session won, and no write that was read back was lost.

| | Before | 60 s | 120 s | 180 s |
|---|---|---|---|---|
| Clients attached to a live supernode, in thousands | 300 | 124 | 230 | 241 |
| Supernodes | 1,635 | 2,559 | 3,166 | 3,547 |
| Primary clients of each | 184 | 43 | 17 | 14 |
| Control traffic of each, in kbit/s | 170 | 599 | 644 | 593 |
| Requests to re-attach, each second | | 6,840 | 5,998 | 5,995 |

Two loops kept it there. Candidates went on promoting while the supernodes were nearly empty, and each supernode adds presence traffic. And the kernel gives a process with one peer the weight of one with 700, so the eligible peers took 24% of the cores and all other
clients 5%, less than before the storm. The second is the harness's, and real clients share no CPU. The first is the product's, and [was reproduced in simulation](../bugs/timeouts-promote-every-candidate.md).

## What stands in the way

| Obstacle | Measurement |
|---|---|
| Round trips and retry timers of a stranger's call | Dial to ring takes 2.1 times its limit, and 4.3 times at the 90th percentile |
| Finding a callee that has just attached | 1.2 s from the attach to the first ring, and 2.4 s without the directory, against 0.5 and 0.6 s |
| Waves: a power cut, the directory's return | They hold 46% of the failed calls in 11% of the time |
| The test machines | A datagram costs 190 µs there, against 5.5 µs on loopback |

Both runs and the rehearsals took 304 core-hours.
