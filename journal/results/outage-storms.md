# Storms with witnesses: the misses, traced

[The first runs](../decisions/calls-without-directory.md#runs) missed targets in `flash-storm` and `slow-replica-links`, and none had reached the directory's return. All figures here are simulated, one run each.
Other parts of the product changed between the runs, and a run has only 1,000 to 2,400 calls, so only large differences are evidence.

## `flash-storm`

| Step | Seed | Failed calls | Presence lag, max | Takeover, median | Witness, mean kbit/s |
|---|---|---|---|---|---|
| Before | 101 | 0.68% | 62.5 s | 12.1 s | 207 |
| The directory confirms a resume that waits; the hint stays current until then | 101 | 0.43% | 57.7 s | 14.1 s | 152 |
| Marks; a backlogged server compares itself with other groups; the directory is always asked first | 101 | 0.34% | 49.2 s | 11.5 s | 130 |
| Late confirmations are spread over 42 minutes; absent members are asked every second | 102 | 0.13% | 55.2 s | 7.4 s | 41 |
| No second challenge for a slow log | 102, 104 | 0.34%, 0.18% | 48.5, 45.6 s | 6.4, 2.6 s | 47, 36 |
| Target | | 0.5% | 60 s | | 50 |

The steps within a row were not measured alone.

**Failed calls.** The earlier entry blamed takeovers. The traces showed restored sessions as well. 18,000 devices asked witnesses that confirm 200 a second, so many stayed unconfirmed, and without a presence
record, for over 10 s. Their attachments still counted as known to the index after a few seconds, so they did not update their hints, and nobody could find them. A validation at the directory needs
no sign-in slot, and now confirms them. It costs the directory one read for each overdue resume, and an outage that no supernode has noticed yet delays `signed_in` by 0.5 s.

**Presence.** I guessed that new members start the lapse of a dead server's records again. A trace of every member's table disproved that: nearly all had lapsed by 40 s. The slowest watchers were clients of
supernodes with about 1 Mbit/s, which were saturated for 40 s. A server sends clients away only if a member of its own group has half its delay. With 22 supernodes in 16 groups there was none, or it was loading.
It now also compares with the members that it polls (`ClientsLeaveASlowServerThatIsAloneInItsGroup`). The run with 55.2 s had another tail: some users stayed `unknown` even at fast servers. I suspect
[a group with one slow member](../bugs/K16.md), and did not trace it. The margin is small.

**Traffic** was nearly all confirmations: 106,000 answers against 3,700 for rings, in a run of 5,000 clients. Nine in ten were of sessions that were already confirmed, and only narrow the window of a clone.
Spreading them by the pool's size failed, because a storm has just shrunk the pool. A witness's busiest 10 s still take 180 to 250 kbit/s.

**Takeovers.** A restarted witness waited 15.9 s for everybody.

| Option | Verdict |
|---|---|
| The boot clock bounds the downtime | It saves only the seconds from the kernel's start to the process's |
| A durable flag that it has signed lately | It is always set: a few percent of rings ask the witnesses |
| A durable log of the users | A sync for every permit |
| **A durable mark for each of 1,024 buckets** | Chosen. At most one sync for a permit, and one in all once the directory is silent |

`fences.pml` passes with marks, and fails with `UNSYNCED_MARK` and `EARLY_UNMARKING`. The model was changed together with the code. The price: a witness whose disk fails no longer signs for everybody.
The rest of the wait is the reboot itself: with seed 101 the 21st member was back at 55 s, and the grants followed from 58 to 65 s. The directory now asks absent members every second, and the retry-after is 1 to 3 s.

## `slow-replica-links`

A commit takes about 1.3 s there. With 7.5 times the calls, 34 of 7,163 failed, and in about three quarters an end had not signed in. 75 devices lose their state, and their password sign-in took 6.9 s at the median.

| Cause | Change |
|---|---|
| The challenge's wait for the log counted as an error of its date, so every sign-in fetched a second one | The replica states that wait. The median takeover fell from 4.5-6.6 s to 3.4-4.4 s on seeds 101 to 103 |
| A new device could not ask the witnesses before it had read its lists | [The grant says if it has no blocks](../bugs/session-without-lists.md) |
| A restored session asked the witnesses after a back-off, if its link came up late | It asks once it is attached |

Seeds 101 to 103 went from 4, 2 and 3 failed calls to 1, 1 and 3, before the second change. One failed call is about the target. By calculation the lost states alone cost 0.06%: a sign-in needs two commits
and a fence, 3.4 s, and a call fails if it does not ring in 3 s. The others are restored sessions whose link has just come up, on a busy CPU. **Not built:** a challenge without a read barrier, and accepting an
answer that arrives just after its attempt's deadline.

Fresh seeds did not confirm that gain, and seed 303 broke `presence_lag`: a new device saw no presence for 60.6 s. I guessed that its list read preempted itself, and a test disproved that.
A trace of a smaller run showed reads that were refused with `overloaded`, up to five times in a row. The proposer took at most 600 ms of a commit for distance, so batches queued behind its window, and the replica
shed list reads. The limit is now 1.5 s (`DistantLogTest` at 1,200 ms). Raising it alone let the batch interval exceed a batch's open time, and that test failed. The trace was not repeated.

## The directory's return

The history could not show when a confirmed session resumes, so it has the record `resume_granted` and the metric `resume_wait_max`. In a run of `long-outage` before these changes (seed 201), all 9,355 calls
between signed-in clients rang. 1,687 clients had arrived without a stored session; 1,661 signed in within 107 s of the return, and the 26 others lost to a later login.

A run of 300,000 clients on real processes showed 1,830 background resumes a second during its outage, and a burst at its end in which replicas dropped datagrams. Their back-off was 20 ms for each supernode.
It is now 200 ms, still at most 4 minutes. That run was not repeated. Two of its other finds are not traced: a restart took 3.0 s to its first ring at the median, and each login cost 137 acknowledgements of its floor, presumably
because every replica runs a fence that waits.

## Runs

The machine had a load of 100 to 300, so most runs on the last code were stopped, or smaller.

| Scenario | Seeds | Code | Failed calls | Other bounds |
|---|---|---|---|---|
| `slow-replica-links` | 301, 302, 303 | The last | **0.41%, 0.48%, 0.46%**, against 0.1% | Presence within 37 s; witnesses 37 to 40 kbit/s |
| | The same | Before the proposer's change | **0.72%, 0.29%, 0.28%** | **Presence 60.6 s** with seed 303 |
| `flash-storm` | 102, 104 | The last row of its table above | 0.34%, 0.18% | Met. Only 104 was fresh |
| `shared-patch`, 5,000 clients | 301 | Before the proposer's change | 0 of 1,123 | Met; witnesses 9 kbit/s |
| `long-outage` | 201 | Before all of these changes | None between signed-in clients | Met; witnesses 2.6 kbit/s |
| | 301, 302, 303 | | Stopped before the directory's return | `resume_wait_max` has no result yet |
| Random outages | 200 from 50000; 55 from 60000 | With marks; before the proposer's change | | No violation |

| Takeovers | Over 5 s | Median | Longest |
|---|---|---|---|
| `flash-storm` | 39 to 56% | 2.6 to 6.4 s | 42 s |
| `slow-replica-links` | 16 to 47% | 3.7 to 4.9 s | 16 s |

`shared-patch` has no takeovers. The median takeover was not compared with that of a network without witnesses.
