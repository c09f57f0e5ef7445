# The full-size runs of 0.3

## Questions

Written before the runs. [The last attempt](time-at-full-size.md) was invalid, because two cores were too few for 2,143 clients and the machines' network tunnel.

1. With four cores on each client machine, and the fixes since, is `consumer-outage` with a power cut valid, and does it keep its promises and targets? One machine cannot hold a process for each eligible peer.
   A rehearsal on ten client machines comes first, with the same load on each.
2. Does the simulator predict that run's time to callable within 20%? What does it show for a million clients? Each simulation needs 32 otherwise idle cores for most of an hour.
3. Do six replicas of 8 cores take 30M resumes in 10 minutes, with as many accounts as their disks hold? That needs 48 cores for the replicas alone.

## The rehearsal

21,430 clients on ten machines of 4 cores, for 330 s, with the same restart rate, a power cut of one machine and 90 s without the directory, on 97d9722f. It was valid, failed 1 of 844 calls, and broke `presence_lag` through
[the known bug](../bugs/session-without-lists.md). One machine lagged by 0.77 s while the hypervisor withheld its cores. A reply has a margin of only 0.5 s, so I gave the run five cores a machine.

## The run

`consumer-outage`, seed 6301, `--warm-up 380s`, on fd22250b: 140 client machines of 5 cores and six replicas of 4, with a process for each eligible peer and no shared signature checks. Seven client machines lost power at about 492 s and
rejoined 60 s later. The leader's disk was wiped at 600 s, and the directory was away from 720 to 1,020 s. [The report](consumer-outage-6301.json) has every figure. The protocol changed a little afterwards.

**The run is invalid.** One machine lagged by 3.155 s, against a limit of 3 s, and lag may have caused the late replies below. No freeze was recorded, so no correction applies. The budget allowed no second run.

| | This run | [The last](time-at-full-size.md) | Bound |
|---|---|---|---|
| Failed calls between devices that hold a session | **41 to 46 of about 57,250: 0.07 to 0.08%** | Not counted | 0.1% |
| All failed calls | **313 of 57,600: 0.54%** | 1.38% | 0.1% |
| Dropped calls | 0 of 54,535 | 2 | 0 |
| Lost writes; old sessions that won or rang | 0; 0 | 0; 0 | 0 |
| Late sign-in outcomes; late replies to `call` | **22; 8** | 2,185; 869 | 0 |
| Takeovers noticed after 5 s | 0 | 2 | 0 |
| Presence lag, worst | 31 s | 338 s | 60 s |
| Time to callable: median; p99 | 1.52 s; **249 s** | | 3 s at p99 |
| Orphans, p99; audio gap, p99 | 1.9 s; 0.82 s | | 3 s; 1.5 s |
| Directory amplification | **4.4** | 5.6 | 1.5 |
| A witness's traffic, on average | **97 kbit/s** | | 50 |
| Longest wait of a resume, from the directory's return | 263 s | | 10 minutes |

- 41 failures had both ends signed in, and 4 of those were in the outage, during which 15,049 calls rang. Five more had an end that had just restarted with a stored session; I counted those from the history,
  and some may be calls that the metric excludes. `call_setup_success` is 99.974%, but it allows 5 s and does not ask for audio.
- The other failures had an end without a session, most of them in the outage. A password sign-in needs the directory, so these devices also set the p99 of the time to callable, and their retries the amplification.
- `storm_recovery` is not judged in a run that loses the directory. One of 104,197 restarts had not signed in at the end.
- The report keeps 28 of the 30 late replies. All are on eight machines that lagged by 0.8 s or more. They count as violations of `sign_in_deadline` and `no_stale_ring`.
- Half of the takeovers waited over 6.4 s. Most are the power cut's 15,000 password sign-ins, which came at once; I did not separate them.
- 945 of 3,770 missed calls reached their list after 60 s or not at all. Not traced; the outage delays them by design.

### Why it lagged

Seven machines lagged by over 1 s, and 25 by over 0.5 s. On each of the seven, the hypervisor withheld 56 to 71% of all five cores in its worst 5 s. On the worst machine that began at 611 s. Its datagrams then tripled, to 32,000 a second,
while the average of all machines rose by a tenth: clients that are late repeat their requests, and here they share the cores that made them late. The longest stall of its disk was 0.4 s.

I had expected spare cores to absorb this. They lowered the median steal from 13% to 5%, but a host that is overloaded takes its share of every core. A valid run needs machines with reserved cores.

## The simulator's prediction

The same build and seed, with the power cut as a `restart` of 5% at 480 s for 60 s, in which 97% lose their state. It took 58 minutes and 23,600 CPU seconds on 12 threads of a busy machine, and 12 GiB.
It started before the run's results were known, and was not repeated. [Its report](consumer-outage-6301-simulated.json) has the scenario.

| | Simulated | Real | Error |
|---|---|---|---|
| **Time to callable, median** | 1.33 s | 1.52 s | **-12%** |
| The same, p95 | 8.2 s | 13.0 s | -37% |
| **The same, p99** | 218 s | 249 s | **-13%** |
| Dial to ring: median; p99 | 0.65; 1.55 s | 0.74; 1.69 s | -12%; -8% |
| All failed calls | 234 | 313 | -25% |
| Those with both ends signed in | 0 | 41 | |
| Violations; dropped calls | 0; 0 | 30; 0 | |
| Directory amplification | 3.5 | 4.4 | -21% |
| A witness's traffic | 100 kbit/s | 97 kbit/s | +3% |

The median and p99 are within the 20% that was asked for, but the p99 mostly measures the outage's length. The simulation misses the same four bounds of `[expect]` as the run, so those misses are the product's.

## Where the time goes

The limits are counted as in [the last run](time-at-full-size.md#requests), from propagation alone. `tools/report_time_use.py` made the tables.

| Request, in s | Count | Limit | Median | 90% | 99% | Last | Median of the last run |
|---|---|---|---|---|---|---|---|
| Restart to attached | 76,361 | 0.23 | 0.56 | 0.92 | 1.54 | 18 | 0.58 |
| The same, without the directory | 24,205 | 0.23 | 0.54 | 0.94 | 1.53 | 317 | 0.64 |
| Restart to signed in | 76,296 | 0.31 | 0.71 | 1.09 | 1.69 | 8.0 | 0.76 |
| The same, without the directory | 24,195 | 0.38 | 1.00 | 1.46 | 2.31 | 317 | 1.26 |
| **Restart to first ring** | 7,171 | **0.77** | **1.26** | 1.97 | 3.22 | 7.2 | 1.80 |
| The same, without the directory | 2,235 | 0.83 | 2.32 | 3.28 | 5.00 | 8.4 | 3.00 |
| Password to signed in | 34,317 | 0.54 | 1.83 | 11.6 | 17.1 | 361 | 1.52 |
| **Dial to ring** | 39,377 | **0.46** | **0.72** | 1.13 | 1.68 | 4.2 | 0.97 |
| The same, without the directory | 8,615 | 0.60 | 0.82 | 1.28 | 1.84 | 3.5 | 1.27 |
| Answer to audio | 48,065 | 0.15 | 0.32 | 0.50 | 0.72 | 2.2 | 0.34 |

The medians are 1.4 to 3.4 times their limits. The gain is that of the speed work and of the idle cores together; this run cannot separate them. A password sign-in now also waits for its lists.

| Phase, in s of the run | Earliest possible | Half of the machines | 90% | Last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Warm-up: all attached | Paced by the harness | -24.2 | -23.2 | 1,032 | 1,055 s | One start's first attachment was recorded only then. Not traced; 299,996 clients were signed in at 0 s |
| Storm: all attached | Up to 1,485, by the schedule | 1,457 | 1,471 | 1,476 | 5 s | Their downtime was the longest |
| Resumes after the directory's return | 1,021 | 1,029 | 1,034 | 1,055 | 21 s | Not traced. The replicas served from about 1,028 s |
| 4,489 password sign-ins that had waited for it | 1,021 | 1,080 | 1,105 | 1,132 | 27 s | Not traced one by one |

| Share of the cores | 133 client machines: median | 90% | 6 replicas: median |
|---|---|---|---|
| Computing, in user space | 4% | 6% | 15% |
| In the kernel, mostly sending and receiving | 19% | 22% | 24% |
| Waiting for the disk | 0% | 0% | 1.6% |
| Waiting for the hypervisor | 5% | 11% | 5% |
| Waiting for a packet or timer | 71% | 75% | 55% |
| The product and harness | 8% | 11% | 17% |
| The machine's own network tunnel | 15% | 17% | 16% |
| Datagrams sent each second | 6,340 | 7,980 | 2,670 |

### What stands in the way

| Obstacle | Measurement |
|---|---|
| A password sign-in needs the directory | About 270 of the 313 failed calls have an end without a session |
| Finding a callee that restarted without the directory | 1.8 s from the attach to the first ring, against 0.6 s |
| Round trips of a stranger's call | 1.6 times the limit at the median |
| The test machines | Shared hosts withhold up to 71% of a machine for tens of seconds |

## A million clients

I started the whole of `million-outage` on 32 cores, on bca87f45, and stopped it near the end of its warm-up: at 2.35 s for each simulated second it would have ended too late to be recorded. Its estimate had been 23 to 35 minutes.
[The manual](../../docs/scale.md#a-million-clients) has the shorter form that I ran instead. So the largest network that finishes in an hour was not simulated.

The run of 300,000 and its rehearsal took 508 core-hours, [the directory's](../decisions/large-directory.md) 73, and this simulation 14.
