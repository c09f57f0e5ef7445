# A power cut's password sign-ins

## Problem

In [the run of 300,000 clients](../results/full-size.md), a password sign-in took 1.83 s at the median and 11.6 s at 90%. The targets are 1.1 and 3 s. About 15,000 of the 34,000 came at once, after a power cut.
The run's timeline shows that most of their first attempts timed out.

## Finding the cause

All runs are simulated, on the links of `consumer-outage`, with six replicas of two threads. The scenario has no admission cap. Each row is one run of the code before these changes.

| Guess | Run | The wave: median; 90% |
|---|---|---|
| The round trips | 475 sign-ins among 10,000 clients | 0.98; 1.33 s |
| One shard's fences | 3,673 among 20,000, as many as a full shard had | 0.98; 1.34 s |
| The replicas' CPU time | 1,841 among 8,000, with each replica's speed and socket queue divided by 8 | 1.91; 2.46 s |
| Rosters that a storm has replaced | The same, 140 s into a storm | 1.94; 2.48 s |
| CPU time that the simulator leaves out | The third row, with costs for notices and fences | **4.40; 5.55 s** |

The simulated replica pays nothing for what it sends by itself. A temporary patch, which is not committed, charged 13 µs for a notice, 28 µs for a directive, 63 µs for a report and 7 µs for an acknowledgement.
Those are estimates from the cost of a signature and a datagram, not measurements. The simulation of 300,000 was as slow without them, so it had a further cause, which I did not reproduce. It predates
[the fix of fences on retired rosters](sign-in-waves.md#retired-rosters).

Counters at one replica showed work that grows with the whole wave, not with that replica's share:

- It sent 11 notices for every login: three to the hint, a lookup, its checks, and repetitions after dropped acknowledgements.
- A client repeated its proof after at most 300 ms, which is less than a commit and a fence. Each copy made another replica run the fence, with 31 signatures and 31 checks for a batch.
- A client whose probes took 140 ms probed all six replicas again, over both protocols.

The socket then dropped the witnesses' reports, so fences took over a second, and the other replicas ran them too.

## Changes

One run each, seed 1, in the last configuration. Each includes the earlier ones.

| Change | Median; 90% | Floors acknowledged | Cost |
|---|---|---|---|
| Before | 4.26; 6.15 s | 456,000 | |
| In a wave, hints get batches, and one replica sends the lookup at once | 2.75; 3.43 s | 296,000 | A replaced device without a call hears it up to 1 s later. If that replica commits but reaches no supernode, the lookup waits for the others' paced copies |
| The proof waits for the challenge's commit time and 300 ms more; later probes ask one replica | 1.31; 1.92 s | 60,000 | A lost proof or grant of a takeover is repeated about 0.45 s later |

Every replica still sends every notice until it is stored, so `models/takeovers.pml` and the order of logins are unchanged.

| Seed | Before | After |
|---|---|---|
| 21 | 3.66; 4.42 s | 0.99; 1.48 s |
| 22 | 4.35; 5.33 s | **2.33; 3.50 s** |
| 23 | 10.3; 11.2 s | 1.21; 1.82 s |

"Before" is b96afe5d with the patch, and "after" also has other work of the same day. Sign-ins outside the wave take 0.7 to 0.9 s in both, if their link is up.
With 6 second-device logins a user-hour beside the wave, 698 running sessions were replaced, and none learned it after 5 s.

## The directory's return

In the full-size run, the last waiting sign-in of each machine took 60 to 110 s. That is the worst of about 32. The replicas served only after 7 s, and a device then still waited for a back-off of up to 30 s, since its probes were
as far apart. A takeover could wait 16 s more for a retired roster. That adds up to the median, but the histories are gone, so it is an inference.

A new device now probes at least every 5 s, at 0.3 datagrams a second. With 3,000 clients and an outage of 5 minutes, from the return:

| Seed | ff8d915e: median; 90%; last | After |
|---|---|---|
| 21 | 7.7; 20.1; 33.1 s | 4.9; 6.6; 10.9 s |
| 22 | 8.1; 24.5; 29.5 s | 4.8; 7.0; 14.8 s |
| 23 | 8.0; 23.8; 32.2 s | 5.0; 7.0; 9.1 s |

## Real processes on one core

Clients, supernodes and three replicas shared one core of a machine with a load near 100. A fifth of the clients lost their state at once, and the directory was later away for 35 s. One run each, and none of the old code.
Only the first is valid: in the others the load generator lagged, and outcomes were late.

| Clients | Steady utilization | The wave: median; 90% | Waiting sign-ins, from the return: median; last | Utilization back near steady after the wave |
|---|---|---|---|---|
| 800 | 0.35 | 3.5; 4.4 s | 7.0; 9.4 s | 10 s |
| 1,400 | 0.37 | 3.4; 6.1 s | 5.7; 8.7 s | 25 s |
| 1,400, on a busier machine | 0.5 | 10.4; 17.1 s | 10.6; 11.4 s | 30 s |
| 2,000 | 0.63 | 17.6; 22.0 s | 11.8; 15.4 s | 30 s |

None stayed overloaded. A sign-in, with its attachments and presence, took about 20 ms of the core, a fifth of it in the directory; I did not profile it. Runs of 3,500 and more were saturated before any trigger, so 70 and 90% are untested.

## What stands in the way

- **Seed 22** still had 288,000 acknowledged floors, five times the others'. Probably every replica ran fences that had taken over a second. A rate limit for the fences that no request waits for is not built.
- **Four sequential exchanges:** the challenge and the proof, each with a commit, the fence, and the later pages of the lists, which wait for the log too. Serving those pages without the log needs a model first, and is not built.
- Nothing here has run at full size.
