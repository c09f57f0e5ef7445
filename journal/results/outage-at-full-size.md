# `consumer-outage` at 300,000 clients

## Questions

Written before the run. [The last one](full-size.md) was invalid. One machine cannot hold a process for each of 9,000 eligible peers, and the simulator's replicas have no link to fill.

1. Is the run valid, with a power cut of seven machines? Does it keep all seven promises, and fail at most 0.1% of the calls between devices with a session?
2. Do the two obstacles of [the flash](flash-at-full-size.md#what-stands-in-the-way) appear when the directory returns?
3. Why are replies and missed calls late?

## The run

Seed 10301 and `--warm-up 380s`, on baeb3de4: 140 client machines of 5 cores and six replicas of 6, all virtual and on shared hosts, with a process for each eligible peer. Seven client machines lost power at 486 s, and rejoined 60 s later.
The leader's disk was wiped at 600 s, and the directory was away from 720 to 1,020 s. It took about 530 core-hours. [The report](consumer-outage-10301.json) has every figure.

**The run is invalid.** One machine lagged by 3.084 s, against a limit of 3 s. **It also broke `presence_lag`**, through a product fault. The budget allowed no second run.

| | This run | [0.3](full-size.md) | Bound |
|---|---|---|---|
| Failed calls between devices that hold a session | **9 to 12 of about 56,950: 0.02%** | 0.07 to 0.08% | 0.1% |
| All failed calls | **180 of 57,118: 0.32%** | 0.54% | 0.1% |
| Dropped calls; lost writes; old sessions that won or rang | 0; 0; 0 | 0; 0; 0 | 0 |
| Violations of `sign_in_deadline`; late replies to `call` | **364; 2** | 22; 8 | 0 |
| Presence lag, worst | **312 s**, for one user | 31 s | 60 s |
| Time to callable: median; p99 | 1.60 s; **229 s** | 1.52; 249 s | 3 s at p99 |
| Orphans, p99; audio gap, p99 | 1.8 s; 1.04 s | 1.9; 0.82 s | 3 s; 1.5 s |
| Directory amplification | **2.3** | 4.4 | 1.5 |
| Datagrams a second of each client | **2.4** | 2.9 | 1.5 |
| Longest wait of a resume, from the directory's return | 249 s | 263 s | 10 minutes |

Nine failures had both ends signed in, two of them in the outage, during which 15,644 calls rang. Three more had a callee that may have been resuming. The rest had an end that waited for a password sign-in.
The flash's obstacles did not appear: the 4,523 sign-ins that had waited were done 24 s after the return. An outage of five minutes does not reach [the short leases](../decisions/short-leases.md), so it did not test them.

## What was traced

| Observation | Cause |
|---|---|
| The lag | The hypervisor withheld 51 to 73% of one machine's cores just as its 2,143 clients all signed in by password. The six other rejoining machines lagged by under 0.5 s |
| 183 late sign-in attempts, most counted twice | 181 were on that machine. Two were on one that lagged by 2.3 s, while up to 71% of it was withheld. The late dials fall in the same two episodes |
| Presence | One device's link came up 1.5 s before its sign-in's deadline. Its read of the lists timed out, so the next attempt [did not wait for them](../bugs/session-without-lists.md). The directory failed 0.5 s later |
| 16 starts that never became callable | Five users chose `invisible` after their probe had opened, and probes come from strangers. At nine, the probing ended with replies of `busy`. I did not find the other two. Every restart signed in |
| 990 of 4,642 missed calls listed after over 60 s | All but five fell in the outage. Half came within 77 s of the return, and 99% within the 4 minutes over which background requests are spread |
| 52 missed calls without an event | In about 13, the callee or the caller left for good before it could report or read. The others had events seconds apart, after which the harness lists and clears: a call that arrives between is erased unseen. That is an inference, since the history lacks those commands |

## Where the time goes

The limits are those of [the last run](full-size.md#where-the-time-goes).

| Request, in s | Count | Limit | Median | 90% | 99% | Median of 0.3 |
|---|---|---|---|---|---|---|
| Restart to attached | 76,381 | 0.23 | **0.79** | 1.46 | 2.42 | 0.56 |
| Restart to signed in | 76,327 | 0.31 | **0.79** | 1.30 | 1.97 | 0.71 |
| The same, without the directory | 24,251 | 0.38 | **1.25** | 2.04 | 3.26 | 1.00 |
| Restart to first ring | 7,071 | 0.77 | **1.46** | 2.26 | 3.42 | 1.26 |
| The same, without the directory | 2,277 | 0.83 | 1.64 | 2.81 | 4.59 | 2.32 |
| Password to signed in | 34,255 | 0.54 | 1.58 | 4.72 | 8.31 | 1.83 |
| Dial to ring | 39,282 | 0.46 | 0.72 | 1.12 | 1.66 | 0.72 |
| The same, without the directory | 8,578 | 0.60 | 0.80 | 1.27 | 1.83 | 0.82 |
| Answer to audio | 47,924 | 0.15 | 0.32 | 0.48 | 0.71 | 0.32 |

Bold medians are slower than in 0.3. An attachment takes 0.23 s longer, probably because of [the send budget](../decisions/send-budget.md).

| Phase, in s of the run | Earliest possible | Half of the machines | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Storm: all attached | Up to 1,485, by the schedule | 1,456 | 1,469 | 1,482 | Their downtime was the longest |
| Resumes after the return | 1,021 | 1,029 | 1,033 | 1,035 | Not traced |
| Password sign-ins that had waited | 1,021 | 1,037 | 1,041 | 1,044 | Not traced |

| Median share of the cores | 133 client machines | 6 replicas |
|---|---|---|
| Computing, in user space | 3% | 8% |
| In the kernel | 16% | 13% |
| Waiting for the disk | 0% | 1% |
| Waiting for the hypervisor; on the worst machine | 5%; 52% | 5%; 16% |
| Waiting for a packet or timer | 76% | 77% |
