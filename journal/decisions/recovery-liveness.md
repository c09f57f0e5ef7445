# Finding the recovery protocol's hangs

Two hangs turned up by chance ([recovery.md](recovery.md)), and the spin model had found neither.
Real-process figures are from a 32-core virtual machine at a load average of 30-170.

| Option | Verdict |
|---|---|
| Liveness properties in the spin model | Not built: both hangs were in details that the model leaves out |
| Rewriting the supervisor as a state machine | Not built: it would replace the code that the process tests have exercised |
| The blocking code on fibers, behind three interfaces, with a small Raft as etcd | Chosen: 30-80 ms for a seed |

This is a random search, not a proof, and it is only as faithful as the fake etcd.

## Whether it finds the known hangs

Failed seeds of 2,000, half of them with five replicas, before any fix below:

| Code | Failed |
|---|---|
| Unchanged | 18 |
| Without e2b8625 (the learner's dead leader) | 75 |
| Without 6b21ab4 (the lost participant) | 35 |

## What was wrong

Each named test fails without its fix. Afterwards none of 20,000 seeds failed. No seed lost an entry.

| Defect | Effect | Found by | Test |
|---|---|---|---|
| Only the source saw unanimity, and counted the others as future voters | No service for 60 s | Reading, and seeds | `ParticipantRestartsAfterOnlyTheSourceSawUnanimity` |
| A delayed admission replaced a learner, whose etcd then took the new id | Never promoted, and it occupies the only learner slot | Seeds | `DelayedAdmissionReplacesALearnerBeforeItsEtcdStarts` |
| The sponsor failed between a promotion and the predecessor's removal | A dead voter stays in the quorum | Reading, and seeds | `SponsorIsIsolatedBetweenPromotionAndRemovalOfThePredecessor` |
| The watchdog ignored such a voter | No service for 60 s | Reading, and 2 of 5,000 seeds | `ThreeOfSixVotersRemain` |
| The only copy of the first seed was damaged | Waits for the operator | 1 of 3,000 seeds | `OnlyCopyOfTheFirstSeedIsCorrupted` |
| A learner was invisible while it replaced its log | Needless evictions | Reading | `TwoReplicasWithSlowDisksDoNotEvictEachOther` |
| An admission that timed out in its last call was undone by the next | No join while the log stays at that latency | Processes short of CPU time | `AdmissionTakesLongerThanItsFirstTimeout` |
| A status timeout was published as a lost leader | False "no quorum" | Delayed syncs | `StatusTimeoutIsNotReportedAsALostLeaderAtFirst` |
| A stopped member's client reconnected to the next etcd, which may be the isolated one | It could apply uncommitted entries; not seen in a run | Reading | `ClientOfAStoppedMemberDoesNotReachTheNextOne` |
| RocksDB's info log asserts on its second write to a full disk | The replica aborts | Process tests on two cores | `test_replica_with_a_full_disk_returns_when_there_is_space` |

The first defect mirrors that of 6b21ab4. One rule covers both: a participant that has started proves
unanimity, so the others follow it instead of giving up.

A wrong guess: two learners might take their predecessors' ids from a founder that never had a leader,
and elect it. An attempt to force that failed, because the second admission then has no quorum.

## The 11 s outage

The 40M-account run ([directory-performance.md](../results/directory-performance.md)) seemed to show repeated
elections. We delayed every sync of all three members with `strace -f -e trace=fsync,fdatasync -e
inject=fsync,fdatasync:delay_exit=300000 -p PID`, and got both of its symptoms from other causes. That
run recorded neither disk latency nor etcd's terms, so this explanation of it is an inference.

**The elections.** With delays of 250-700 ms, 30-51% of the health samples said "electing a leader",
while etcd's own log showed no election. An election timeout of 1 s changed nothing (26-60%). etcd's
status call had exceeded the supervisor's 250 ms, which was published as a lost leader.

**The missing writes.** Four batches in flight, of at most 100 ms each, cannot keep up once a commit
takes over 400 ms. The queue grew until each batch was proposed just before its expiry at 3 s: the log
committed, and nobody was answered. Beyond four, a batch is now proposed each 100 ms.

`tools/measure_directory.py --accounts 50000 --users 40000 --threads 1 --sign-ins 2000 --seconds 22`,
with syncs delayed for 12 s or more, of about 44,000 resumes:

| Delay | Timed out before | After |
|---|---|---|
| 300 ms, alternating | 25,661, 23,458, 24,200 | 0, 0, 0 |
| 700 ms | Not run | 10,922 |

At 700 ms we assume that commits take longer than the 3 s. A stall of one disk alone was not measured.

## The timeout in key rotation

The step restarts 15 replicas in turn, within the test's 200 s. We suspected a hang, but 155 rolling
restarts on two cores each took under 3 s. Short of CPU time, they were slow enough to explain it; the
failed run's logs were not available. Two tiers of five replicas on one core, one run of each version:

| Version | Restarts | Median (range), s |
|---|---|---|
| Before | 16 | 14.2 (7.4-18.4) |
| The cheaper log ([log-cost.md](log-cost.md)), and no fast polling after a status timeout | 26 | 7.7 (4.0-15.0) |
| Also no fast polling while any voter has a leader, and the growing admission timeout | 51 | 3.4 (2.1-10.0) |

A joining replica had made up to 200 status calls a second, in competition with its own etcd.
Polling less cost nothing measurable: side by side at a load average of about 100, a wiped replica
served after 1.38 s before and 1.36 s after (`measure_recovery.py 3 6`, medians).
