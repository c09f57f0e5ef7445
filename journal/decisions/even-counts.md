# Four and six replicas, which restart without one host

**Problem.** When the replicas' hosts rebooted together and one stayed away, four healthy replicas of five served nobody until an operator ran
`recover --accept-data-loss` ([K25](../bugs/K25.md)). With clean stops 3 s apart, a model as a tester saw that every time.

## What can be automatic

With commits on w disks, a formation that lacks m replicas survives u rollbacks only if m + u < w. We promise any minority, so m is 0 for three
and five replicas, and 1 for four and six. An even count buys that with one more disk in each commit.

| Option | Verdict |
|---|---|
| Promise fewer rollbacks at five replicas | Trades durability for availability |
| A marker of a clean shutdown | It is rolled back with its disk |
| Even counts; never remove an absent replica; form from any n - 1 | Simplest. But six replicas that have lost a site would need an operator at the next restart of a third, which five do not |
| Remove absent replicas down to a majority, as for odd counts | Four replicas that have removed one need all three others. Stops that are over 10 s apart then defeat the purpose |
| Both rules at once, with removed replicas as voters | Loses a write: of six, {0, 1, 2, 5} commit, 1 and 2 are rolled back, and {1, 2, 3, 4} form under the older configuration |
| Remove absent replicas down to one more than a majority; lack any one participant | Chosen. Any n - 1 form, and so do the last four of six |

These were compared by reasoning; only the last was built.

A replica that the plan lacks stays an etcd voter that never starts, since nobody has its offer. We had expected to need a placeholder for it, and to choose among
subsets. Neither was needed: the plan consists of the participants that answer, and replicas that disagree about that publish different hashes.

## What else had to change

Each row loses a write, or stops the directory, without its rule.

| Rule | Found by | Weakened variant or test |
|---|---|---|
| etcd keeps 2w - 2 voters, not n - 1. Six need up to two placeholders | The first model | `SMALLER_QUORUM` |
| A replica does not return to a plan after it has accepted another; it draws a new nonce. Drawing one at each change of plan would never converge | The first model | `REACCEPTED_PLAN` |
| A missing participant counts as a faulty disk | Reading | `MissingReplicaCountsAsAFaultyDisk` |
| The first formation needs all: the missing replica may have the only import | Reading | `FirstFormationWaitsForTheReplicaWithTheImport` |
| None may be missing once an added replica participates: five replicas tolerate two rollbacks, but the configuration still says four | Reasoning | `ABSENCE_IN_ADDITION` |
| A reduction is announced first. With five participants of six, one disk's lower count would let three commit, while the other disks still allow a missing one | Reasoning | `UNANNOUNCED_REDUCTION` |
| The count rises to six only with six voters. "One more than a majority" was the right number for five by coincidence | Reasoning | `RAISE_WITHOUT_VOTERS` |
| After `recover`, none may be missing until a majority votes | Reasoning | `RecoveredMinorityNeedsAllUntilAMajorityVotes` |
| `recover` on three of six needs a placeholder from the start. Our first rule for promotions also counted placeholders as replicas, and ended the quorum | `placeholder.pml` | The model itself failed |
| A learner whose eviction is claimed is not promoted | Seed 122 of the procedures | `LearnerWhoseEvictionIsClaimedIsNotPromoted` |
| A replica with two stopped voters gets a placeholder, or it could not rejoin | Reading | `PlaceholderFreesAnAddressIfNoVoterIsSpare` |

A promotion that was planned just before an eviction's claim can still land. The evicted voter is then removed again, and etcd's quorum is what it was before.

## Models

| Model | Scope | States |
|---|---|---|
| `overlapping_plans.pml` | Four replicas; one may join as a learner (the test), or any | 3.4M; 5.0M |
| | Six, narrowed to two that stop, two that are rolled back and two learners. The whole search exceeded 6 GB | 0.6M |
| `resizing.pml` | 3 and 4; 4 and 5; 4 and 6; 3 and 5, each in both directions | 0.09M; 0.7M; 4.7M; 2.3M |
| | 6 alone; 6 to 5; 6 to 3; 5 to 6; 3 to 6 | 0.3M; 5.3M; 5.8M; 23M; 29M |

All hold. The tests leave out the five searches with a changing count of six. No model has two changes of the count, overlapping plans together with a change of
the configuration, or `recover` at an even count beyond its voters: only the seeded schedules do. `reconfiguration.pml` still has three replicas.

## Runs

All ran on an AMD EPYC with 32 cores and a load average of 60 to 250 from other builds and tests, which shared one disk. No run lost a write.

| Run | Result |
|---|---|
| Seeded schedules at 3, 4, 5 and 6, with and without absences; seeds 0 to 799 and 100,000 to 100,599 | All served, within 8.8 s on the second range |
| `LostHostTest` at 4 and 6, on those seeds: three reboots each, with stops up to 16 s apart and rollbacks | All served, within 3.7 s on the second range |
| Simulated procedures with odd counts, and with all counts, on those seeds | Passed |
| `tools/sweep_disk_faults.py`: 60 trials each at 4 and 6, 20 each at 3 and 5, and the first 30 of the default mix | Passed. At an even count, a power loss also leaves a sound replica down |
| `test_random_procedures.py`: 16 runs, of which 12 had even counts | 12 passed, 10 of them with even counts. The other four ran at idle priority, and were not repeated: twice a peer replied later than 5 s, once the first write failed, and once a backup timed out |
| `tools/run_audit.py`, seed 1 | Passed at 3, 5 and 6. At 4, all twelve links between the replicas timed out at once under a delay of 30 ms, for 18 s, because of [the starved router](#outages-under-reordered-packets). A second run passed |
| The audit, fresh seeds, while syncs took up to 3.4 s | **None passed**, so they need a quiet machine. At 4, two runs had three outages of 17 to 18 s; the last was again under reordered packets. At 4, 5 and 6, replies came up to 0.4 s late. At 3, three peers died of a SIGHUP whose sender is unknown, and a replaced session's presence was shown late |

`tests/e2e/measure_recovery.py` stops all replicas, and starts all but one, for each choice of that one. The time until all serve:

| Replicas | Stopped one after another | Stopped 3 s apart |
|---|---|---|
| 4 | 1.8 to 2.1 s | 1.8 to 2.2 s |
| 6 | From 2.4 s, median 2.9 s, and **44.8 s** once | 1.9 to 3.2 s |

That run's logs were not kept. The shared disk then took up to 2 s for a sync. A repetition took 16 s on its fourth restart, of which opening the stores took 8.5 s and
restoring the seed 5.7 s. [Slow syncs reproduce it](slow-disks.md). So the 10 s hold only with working disks, and were measured only with 2,000 accounts.

### With the data in memory

The same machine, on six cores shared with builds, at a load of 50 to 110. No run lost a write. Seeds 1 and 101 to 104 of the audit ran on d3a7b77e, and the others on c314aaa4 or just before; the other runs on the code of f65dfc84.

| Run | Result |
|---|---|
| The audit, seed 1, at 3, 4, 5 and 6 | Passed |
| The audit, fresh seeds: 102 and 107 at 3, 101 and 106 at 4, 104 and 108 at 5, 103 and 105 at 6 | Seven passed. In 101, [an older login won](login-order.md#two-late-challenges) under delays of seconds |
| The disk-fault sweep, seeds 1 to 8 and 5,001 to 5,008, at each count | All 64 passed |
| `test_random_procedures.py`, seeds 0 and 7,001, with the counts `3 4 1`, `4 6 3`, `5 6 4` and `6 5 4` | All 8 passed |
| Seeded schedules and procedures at each count, default seeds and 300,000 to 300,059 | Passed. On the second range, all served within 5.8 s, and within 3.2 s without one host |

## Commit latency

`tests/e2e/measure_commit_latency.py 3`: 200 sign-ins a second, the leader in region A, and round trips of 20 ms to B, 70 ms to C and 90 ms to D. The replicas,
a proxy in Python and another test shared four cores and one disk, so only the differences of whole round trips mean much.

| Regions of the replicas | Round trip to the nearest majority | Mean commit at the leader, three runs (ms) | Median sign-in (ms) |
|---|---|---|---|
| A A A | 0 | 8.4, 9.8, 6.9 | 20, 21, 19 |
| A A A A | 0 | 10.3, 10.1, 9.1 | 23, 20, 19 |
| A A A A A | 0 | 12.7, 13.3, 9.1 | 24, 25, 19 |
| A A A A A A | 0 | 24.4, 10.1, 10.5 | 37, 21, 20 |
| A B C | 20 | 32.5, 33.4, 30.5 | 69, 69, 64 |
| A B C D | 70 | 86.9, 96.4, 87.8 | 158, 164, 174 |
| A A B B C | 20 | 44.5, 54.0, 45.8 | 80, 77, 82 |
| A A B B C C | 20 | 56.6, 69.2, 71.9 | 99, 123, 128 |

In one site, the fourth replica cost 0.3 to 2.2 ms, and the sixth less than the noise. Four regions wait for the second nearest, which was 54 to 63 ms more.
Six replicas in three regions wait for the same region as five, but for both of its replicas: we expected no cost, and measured 12 to 26 ms. The proxy carries more
connections for six, and was not separated from that. If one replica of A or B is down, six wait for C, while five still commit within 20 ms.

## The code

The majority arithmetic is now `Quorum`, and `judge_entries` is the only comparison of two disks' entries. That refactoring left the medians and maxima of 1,500 simulated
recoveries unchanged, but saved only 24 lines of the 9,850 in `recovery/`, `supervisor/` and `etcd/`. With even counts and etcd 3.5 they have 9,777, but 131 lines that only
the operator's commands use moved to `replica/recovery_assessment`. The rules for disks without a network id could not become a conversion at open: they compare several replicas' disks.

## Outages under reordered packets

They are the audit's, not the directory's. One Python process delays every packet of that fault, about 6,000 a second. Without enough CPU time,
its backlog turns the 30 ms into seconds. A tester ran only this fault under the audit's workload, for 12 s at a time, and sent UDP probes through the same
process, on four shared cores at a load average of about 200:

| Replicas | The router's core | Runs | Median one-way delay of the probes | Longest time without a write |
|---|---|---|---|---|
| 4 | Shared with the workload | 6 | 0.02 to 0.10 s | 0.7 to 1.7 s |
| 4 | Shared with the workload | 1 | **2.0 s** | **14.0 s** |
| 3 | Shared with the workload | 2 | 0.02 to 0.03 s | 0.2 to 2.7 s |
| 3 | Shared with the workload | 1 | **1.5 s** | **9.9 s** |
| 4 | Apart from the workload | 8 | 0.02 s | 0.2 to 0.4 s |

The 17 to 18 s are the audit's deadline of 15 s plus its last request. Its summary now lists the router's longest stall, which excuses nothing.
