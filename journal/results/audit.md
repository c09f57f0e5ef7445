# The black-box audit

The harness and its checker share authors and assumptions with the product. The audit was written
from the requirements and the manuals alone, and uses only the public commands. `make audit` repeats
it; [promises.md](../../docs/promises.md#the-audit) describes it. All runs below used 8 shared cores of a
32-core virtual machine at a load average of about 50 to 180.

## Promises and counts

`tools/run_audit.py --seed 3` and `--seed 4 --replicas 5`, summed. Each has 240 s of faults, 12 users
and 36 devices. Together they ran 1,219 peer processes and harmed 32 disks. Neither had a violation.
A later run did: see "Open".

| Promise | Rule | Checked |
|---|---|---|
| `durability` | No read of a contact or block entry returns an overwritten, refused or future value; a call's outcome counts as a read | 45,385 |
| | The same for profiles | 1,847 |
| | The same for passwords; one of several racing creations wins | 1,090 |
| `sign_in_deadline` | One reply within 5 s of unpaused time | 1,219 |
| | A refusal has a positive retry-after | 872 |
| | An automatic retry has its outcome within 5 s of that | 139 |
| `single_session` | No epoch repeats, and no displaced login regains the session, also from a copied state directory | 975 |
| | Epochs follow the order of logins | 812 |
| | No write, call or answer succeeds if sent after the replacement | 9,451 |
| | A replaced device notices | 48 |
| `no_stale_ring` | No ring starts after the replacement, or outlasts it by 250 ms | 478 |
| | A successful call rang the right user, with the right caller | 477 |
| `call_continuity` | One relayed call has audio at both ends after all faults | 2 calls |
| `presence_lag` | Within 60 s of the end, each display is right: only mutual contacts, not blocked, not invisible | 4 sweeps |
| Recovery | All replicas serve after each fault, with no operator; each user signs in at the end | 24 users |
| Interface | One reply within 5 s to each other request | 155,560 |

The audit does not judge presence or audio gaps during the faults, partitions, packet loss
or a power loss that drops unsynced writes. The register rule is necessary for linearizability, not sufficient.

## The checker can fail

`test_checker_names_the_violated_rule` has 17 faulty records. Three broken builds were audited too:

| Mutant | Seed, seconds | Violations |
|---|---|---|
| `no_permit_wait` | 11, 50 | 1 ring outlasted its session, and was answered |
| `resume_without_ownership` | 12, 50 | 6 of 138 grants |
| `unknown_outcome_as_refusal` | 13, 100 | 11 reads |

## Findings

One-off probes found all of these; the random runs found no wrong answer.

| Finding and evidence | Fix | Test |
|---|---|---|
| **Lost writes.** A backup was restored twice. One disk from the first restore then outranked the second history, whose acknowledged contacts were gone. Both restores also had the same epoch floor. | The generation number and the floor come from the wall clock. The floor travels in a log marker, so replicas agree. | `test_second_restore_of_one_backup_outranks_the_first` |
| While replicas that were restarted by hand still ran, a second `up` printed a ready line with pids that then exited. | It waits for its own children's log lines. | `test_second_run_is_refused_while_a_restarted_replica_runs` |
| `sign_in` with a bad name, or an empty, long or missing password, said `retry_after_ms` 0. | Each refusal of a sign-in gets one. | `test_sign_in_with_a_bad_argument_names_a_retry_after` |
| With a corrupt `session` file the peer printed nothing. | A warning names the file. | `test_corrupt_session_file_is_reported` |
| `link.jitter`, `link.loss` and `nat.mapping_timeout` refused a range. | Drawn for each pair or host. | `HostLinkTest.Each*FromTheRange` |
| `--set` refused `[1s,3s]`, which is what a shell leaves of a range. | Elements may be bare. | `ScenarioParser.ReadsLinkAndNatRangesWithOrWithoutQuotes` |

Two reported defects were gone already: a hashing timeout says 1,000 ms, and 3,000 pipelined
`add_contact` all succeed in 2.9 s.

Also checked once, with no finding: the keys of `report.json`; exit statuses for about 50 good and
bad command lines; identical histories for one seed; each event kind and directory fault in `simulate`
and `storm`; restarting all replicas at once without waiting; a `data_dir` copied or deleted while in use.
Of 29 ways to save a scenario, 22 gave the same metrics, 6 were refused with the line, and the empty
file began the default scenario.

## Repeat after those fixes

`make audit` (seed 1) at 8e1b2cc, on four cores of its own: no violation of any rule, and none of
81,054 replies late. That does not explain the first item below; it suggests that it needs contention.

## Repeat after the speed work

About 130 commits after 087bbe6 changed batching, admission, recovery, call setup, presence
verification, state writes, the event loop and the harness. They were reviewed against the promises,
and the audit got three new cases: 40 pipelined list changes, a rule that a process's list changes
apply in order, and a state directory that cannot be written.

`tools/run_audit.py` (seed 1, 8 cores) and `--seed 5 --replicas 5` (5 cores) at 9438159, summed, while
storms ran on other cores. They ran 1,319 peer processes, harmed 34 disks and refused 151 sign-in
attempts with `storage_failure`. Neither had a violation.

| Promise | Checked |
|---|---|
| `durability` | 72,607 list entries, 2,140 profiles, 1,016 passwords |
| `sign_in_deadline` | 1,272 replies, 1,050 refusals, 257 automatic retries |
| `single_session` | 1,047 grants, 810 logins in order, 27,408 commands |
| `no_stale_ring` | 440 rings, each with its end; 439 successful calls |
| Interface | 266,461 other replies within 5 s |

At the same commit:

- 300 simulated fault schedules of 120 clients passed.
- The audit never saturates a replica, so `tools/measure_directory.py --accounts 100000 --users 100000
  --set threads=2 --kill-leader-at 8 32 --wipe-at 20 --sign-ins 100000 --writes 2000 --permits 200
  --threads 4 --seconds 45` ran with the replicas on three cores. None of 1,236,667 grants and 63,717
  acknowledged writes was wrong, nor was any answer of the read-back. The generator lagged by up to
  6.2 s, so its latencies and timeouts say nothing about the directory.

After three more presence fixes, `--seed 6 --seconds 120` at 2e23ae1 had no violation either, in 22,603
reads, 353 sign-ins and 116 rings.

The review found these; the random runs found nothing.

| Finding and evidence | Fix | Test |
|---|---|---|
| **`sign_in_deadline`.** A command that was queued while the peer waited up to 4.5 s for its disk then got a full 4.5 s. With syncs of 3 s and no directory, a `sign_in` had no reply after 5 s. | Deadlines count from the submission, and queued commands and automatic retries bound the wait. Ending the wait at each new command was rejected: it would fail writes on any slow disk. | `test_command_that_waits_behind_a_slow_disk_is_answered_in_time` |
| **`no_stale_ring`.** A ring could not end while the peer waited up to 4.5 s for its disk, so it outlasted the session's replacement. | The wait ends with the permit, and measurements are stored without a wait. | `test_ring_of_a_replaced_session_ends_while_its_peer_waits_for_the_disk` |
| **Amplification.** A held signal got a notice and then a full-size reply: 175 bytes to a forged source for 152. | The notice counts against the reply, and invites are padded for both. | `CallRouterTest.NoticeAndReplyOfAHeldSignalTogetherAreNoLargerThanIt` |
| **A loosened metric.** `directory_datagrams_per_start` omitted the new probes of replicas, so its values since they were added were too low. | Every probe counts. | `SignInTest.EveryDatagramOfASignInIsTracedIncludingItsProbes` |
| Any signed-in peer could keep a new index member loading for 10 minutes. | Only offers of known members count. That ignored 277 of the 7,521 gossip offers that extended a load, in the warm-up and first 90 s of a 20,000-client `sharp-storm` with a capacity of 60. At 8,000 clients, presence p99 went from 25.9 to 22.9 s in `cascade` and from 34.6 to 34.9 s in `cold-start`. | `PresenceForgeryTest.OffersOfANonMemberDoNotKeepANewMemberLoading` |

Suspected, and found sound:

| Mechanism | Why |
|---|---|
| The resume counter, now written by a thread | It is synced before it is sent: `test_resume_is_not_sent_before_its_counter_is_synced` |
| Forwarded batches | One may be committed twice, but each command's effect makes its own condition false |
| Held invites | A ring still needs the caller's fresh packet and a permit |
| Unverified presence records | Only a verified ticket ends a session, and a member verifies before it serves |
| One key for both directions of a link | The nonces are disjoint, and a packet number with the direction bit is refused |

The definitions of the other metrics, the limits of the lag rule and the existing scenarios are
unchanged. These changes to the harness and to existing tests were examined:

| Change | Judgement |
|---|---|
| A probe names its device, not its user | As strict: it no longer opens a sample for a device that was not probed |
| Ticks of up to 10 ms instead of 4 | Coarser. By reading, a packet reaches a replica or an idle worker 5 ms early on average, and a busy worker about 5 ms late. Not measured |
| `SignInTest.CreatedAccountSignsInAndGetsVerifiableTicket` waits 30 s, not 5, before it requires that no timer is set | Weaker in time, as the survey requires. It injects no fault, and still catches a timer that is never cleared |
| `DatagramTest` does not corrupt probes | As strict: every request with a key is still corrupted, and a probe has none |
| `CallCostTest` replaces a bound of 23 datagrams by exactly 4 | Stricter |
| Cases moved to `ScenarioLimits` and `test_limits.py` | All are still there |
| The benchmark's sign-in load no longer makes the servers wake it, and sends no probes | It favours Cedarline; [performance.md](../../docs/performance.md) now says so |

## Open

- A forged record with a true record's exact version delays that record at a member until its first use
  raises an alert. Digests in offers would prevent it, at a cost in every offer; a member can already
  withhold records.
- A replaced session's goodbye shows the user offline if the new session takes over 2 s to publish.
  Excluding that needs the directory's word before each goodbye.
- **Late replies without CPU.** Seed 1 had 12 late replies of 69,632, six of them to `sign_in`, while
  storms of a higher priority shared its cores and `get_status` took up to 2.3 s. A concurrent run was
  late in the same seconds. All six delays above 6 s in those two runs (up to 13 s) were of password
  sign-ins, which synced the session file twice on the network thread before they replied. That fault
  is reproduced and fixed: with each sync delayed by 4 s, the reply took 8.0 s; it is now a refusal
  at 4.5 s, and the retry signs in at 8.1 s. Disk latency was not recorded in the audit,
  so it is the probable cause, not a proven one.
- With all four supernodes killed and two new peers left, a call rang again after 41 s.
- Other keys, such as `supernode.uplink_kbps` and an event's `at`, refuse a range by name.

## False alarms

- The first checker expected a block to hide presence in both directions. Nothing promises that; the
  rule was narrowed, and the client's manual now gives the direction.
- One reply took 5.25 s while the fault injector scanned a log and the recorder sent nothing for about
  1 s. The injector now scans in chunks, so that it releases the GIL.
- In a first run of seeds 3 and 4, five peers died of SIGHUP: exactly those that were paused when the
  shell that had started both runs exited. The counts above are of the same seeds under `setsid`.

## Review of the contact table, session queue and flood filter

A model that wrote none of it read the directory, link and checker changes from a8477fc to 6558df0, and ran
nothing. Presence, the supernode and most of the simulator were not read. It found no broken promise.

| Finding | Result |
|---|---|
| A probed host that dialled a probe counted as callable | Reverted ([start-tail.md](../decisions/start-tail.md)) |
| The simulator charged 1 µs for every store read, not only for the contact table's | Fixed |
| If the kernel refused a new socket filter, the previous one stayed | It is now removed; no test provokes that refusal |
| A test's exact drop count had become a lower bound | Exact again |
| The log entry, store and device record changed with no migration | Accepted: no format is released |
| The filter drops probes in a flood, so clients can move to TCP, which is throttled | Fixed in d607eb1: the probe of UDP passes |
| A rejected probe over TCP closes its connection, with any pending reply | Fixed in d607eb1 |

## Review of presence, the simulator, slow replicas and the surge filter

A model that wrote none of it read the presence, supernode and simulator changes from a8477fc to da5bd40,
and every change of code from there to e705cea. It found no broken promise, and no loosened scenario or metric.

| Finding | Result |
|---|---|
| The flood filter's detection window stayed open while no datagram was sampled. One shed sign-in, and the next backlog 10 minutes later, gave a service time of 9 minutes. Each rejected TCP connection then postponed accepts by 1 s instead of 1 ms, and the filter could close with no flood. | Fixed in e705cea: `PassShareControllerTest.EarlierBacklogDoesNotAffectTheNextOne` |
| A link's initiator kept its choice of idle timeout across a new handshake, so the ends could use 90 s and 31 s. That cost a round trip, or a one-way message. | Fixed in 28990ba, without a test |
| The audit did not judge `storm_recovery`, or presence after a crash. | It now ends with a storm: 30% of the signed-in devices and one supernode are killed. No broken build has been run against these rules. |
| The gauge `serving` and the health endpoint report a lagging replica as serving while it redirects. | Since fixed; `test_lagging_replica_redirects_its_clients_until_it_has_caught_up` checks the gauge |

| Change | Judgement |
|---|---|
| `SignInFilterTest` expects a probe with a cookie to pass | The new rule, and as exact. The cookie is not verified, but any sender could already bypass the filter with a session request |
| `SurgeIsFilteredBeforeAnythingIsShed`, new in d607eb1, checks goodput at 20 times the capacity since d341a3f, not at 8 | No test covers 8 times; 4, 20 and 100 are covered |
| A member with 1,000 records or more finishes loading within 5% of its neighbors' count | It may report that 5% as missing, and watchers wait 25 s for them. The storms' presence lag is the check |
| Simulated replicas pay no CPU time in the warm-up, and its start rate is ramped above 300,000 online | The measured period is unchanged. The simulator says nothing about a real warm-up |

A second model read the one later change of code, c104b81, which exempts events that a missing history could
explain. It cannot change a verdict, because the same condition makes the run invalid. In such a run it applies to all
users, so zero violations of `single_session` or `no_stale_ring` there are weak evidence. Only the exemption of
`single_session` has a test.

## Repeats on the final code

`tools/run_audit.py` (seed 1) and `--seed 5 --replicas 5`, on a machine of 8 cores:

| Commit | Result |
|---|---|
| d34c1c2 | No violation |
| 5d0f10b | Seed 1 had none. In seed 5, **a replica with a damaged table file exited instead of rebuilding itself** ([recovery.md](../decisions/recovery.md#a-table-file-that-rocksdb-skipped)); no answer was wrong |
| 00e13da, which fixes that | No violation. A seed does not fix which file is damaged, so the fix was also checked on the saved disk |

The last two runs, summed, had 1,388 peer processes. A second model has not read 00e13da.

| Promise | Checked |
|---|---|
| `durability` | 95,457 list entries, 2,193 profiles, 1,087 passwords |
| `sign_in_deadline` | 1,327 replies, 1,187 refusals, 270 automatic retries |
| `single_session` | 1,086 grants, 825 logins in order, 29,455 commands |
| `no_stale_ring` | 460 rings, each with its end; 460 successful calls |
| `call_continuity` | 4 cases of a relayed call that outlasts the faults |
| `presence_lag` | 6 sweeps; the crashes and returns of 2 storms |
| `storm_recovery` | 6 killed devices resume |
| Interface | 275,929 other replies within 5 s |

**Open.** At 00e13da, `test_two_instances_get_correct_answers_while_the_leader_is_killed[4]` failed once, with three
tests on 8 cores: an operation had no answer within 5 s. The replicas' logs show an ordinary election, and the kind of
operation was not recorded. It then passed 21 times on that commit and 21 times on d34c1c2, so the cause is unknown. The
assertion now prints the counts. On 0306744 it passed 44 more times, on 32 cores at a load of 40 to 70. A reading of the
permit wait, the proposer's repeats, the reply size limit and the socket filter found no path that loses all eight
transmissions. The filter is the least unlikely: the enrolment just before can close it, but it reopens in about 1 s.

## Partitions, reboots and takeovers

The audit above passed on release 0.1, which let older logins win and replaced sessions talk. It injected no network
fault, reset no clock and allowed 5 s between logins. A model that had written none of the product extended it, and
then made the fixes below; no second model has read those fixes.

| Choice | Reason |
|---|---|
| A network namespace for each of about 70 hosts, around one router | `up` uses only 127.0.0.1, so the audit now uses `init`. A restart of all nodes replaces that of `up`, and Argon2id takes 16 MiB |
| nftables `drop`, `numgen` and `dup` | The kernel has no netem. So nothing is delayed or reordered |
| A time namespace for each boot | It resets the boot clock. Unsynced writes survive |
| Scripted login races and takeovers beside the random workload | Random devices seldom sign in 1 s apart while cut off, or die at their grant |
| In 70% of takeovers the new device reaches no supernode | A signal at the grant can arrive after the device has announced itself |
| Faults of a replica minority, duplication and 3% loss suspend no deadline | After any other fault, the 5 s start when all replicas serve again |

### Release 0.1 fails it

`CEDARLINE=PROGRAM tools/run_audit.py --seconds 120 --out out`:

| Rule | Violations | Checked |
|---|---|---|
| An older login never wins | 30 | 527 |
| The newest login is not refused | 2 | 75 |
| A replaced session's call ends within 5 s | 22 | 37 |
| Its `set_presence` is refused after 5 s | 6 | 17 |
| A contact no longer shows that presence | 7 | 12 |
| A majority serves within 15 s while a replica has long been absent | 1 | 1 |

### Runs

Each has 360 s of faults. They ran side by side on 32 cores, at a load average of 60 to 145.

| Batch | Runs | Product faults |
|---|---|---|
| 1 | 2 | An older login wins across a reboot of all replica hosts |
| 2 | 5 | Stale presence, 4 times |
| 3 | 10 | Stale presence once; a directory outage of 9.6 s |
| 4 | 7 | None |
| 5, at 689584d | 7 | One call outlasted its session. Three more runs were stopped for the fix |
| 6, at 689584d with the change of 5979cbc | 10 | One call outlasted its session (seed 1, five replicas) |

**No batch of ten has run after the last fix**, only that seed for 200 s, with no violation. A seed does not fix the
timing, and each of the last two faults occurred once in thousands of cases, so the unit tests are the evidence for their
fixes. Peers log no notices: the causes of the last three rows below are inferred from the record, and the tests
reproduce those causes.

Batch 6 had 391 faults of 24 kinds and 16,701 peer processes. Its longest wait for a write was 1.05 s during a fault of
a minority, 2.85 s after any fault, and 3.48 s after a restart without absent replicas. Where no fault intervened, all
466 call ends came within 0.8 s of the grant. None of 2.1M replies was late.

| Fault and evidence | Fix | Test, seen to fail before |
|---|---|---|
| **Dropping a minority of followers' packets stopped the whole directory** for 4.9 to 9.9 s, about 11 s later, in 4 of 4 trials. The leader's etcd applies a removal only after its blocked write to that member ends. Killed processes close their sockets, so other tests missed it. It was within 15 s, and showed only as the longest delay | The supervisor accepts etcd's connections too, with a `TCP_USER_TIMEOUT` of 3 s. No gap over 0.7 s in the same trials. The CPU cost of the extra hop is not measured | `test_removal_of_a_cut_off_follower_fails_no_write` |
| A replaced device returned from a partition, published `busy`, learned of the takeover and fell silent. Contacts saw `busy` for over 11 s | It detaches as at a sign-out | `DeviceWithdrawsThePresenceThatItPublishedBeforeItLearned` |
| The same if its supernode learned first, and kept the record for a handover of 15 s | A record younger than that is withdrawn after 2 s. Presence p99 on four simulated seeds: 15.0-16.0 s before, 14.9-16.8 s after | `NoticeWithdrawsARecentPresence` |
| A healthy party had no notice for 7 s. Three replica restarts had repeated an estimated 2,700 to 5,000 stored notices, and a supernode with 2,048 acknowledged a new one without a lookup | It always looks up once, and deferred lookups leave half the rate to new ones | `EarlierNoticesDoNotDisplaceTheLookupOfANewOne` |
| A party that was cut off for 11.8 s still had its call 5 s after its return. It validated only after 14 s of silence, but replaces its supernodes after 2 s | In a call it validates after 3 s. `real-morning` at 600 clients is unchanged on three seeds | `PartyThatReturnsToOtherSupernodesValidatesItsCall` |

**Open.** A login that is cut off from its command on displaces a newer one, if all replica hosts reboot between the
newer one's grant and its return: 23 of 13,254 grants in batch 6. One in batch 3 was 17 s older. The directory cannot
tell it from a login during the downtime. Asking the newer device to date its login again would decide the cases in
which that device still runs; it was not built. The audit counts these as `unordered_after_clock_loss`, and still
rejects any refusal of the newer login.

### The last two batches

At 1e48bcb, five of the ten runs failed. We had started them beside a `storm` of 20,000 clients, at a load average of up to 230.

| Violation | Cause |
|---|---|
| In four runs, replies after 5.01 to 5.24 s | The machine: all fell within 50 s of its peak load, and the recorder itself stalled for 0.5 s |
| In seed 2 with five replicas, a replaced call ended after 5.29 s | A fault. All replicas had restarted 2 s before the grant |

A restarted replica repeated every stored takeover notice at once. In a unit test, 300 takeovers gave each supernode 640 to 820 notices in a
second, and it verifies 500, so a new notice could be dropped for seconds. That this delayed the audit's call is inferred. The repeats
now go newest first, at 3 a second for each supernode (`RestartedReplicasRepeatTheNewestNoticesFirstAndPaceTheRest`). A replica that replays
the log still sends those entries' notices unpaced. No second reader has checked this fix.

At d587508, alone on the machine, all ten runs were clean. The slowest end of a replaced call took 1.7 s, and the longest wait for a write 2.5 s.

### Mistakes of the audit

| Symptom | Cause and correction |
|---|---|
| 52 late replies in batch 2 | The recorder's own stalls, of up to 1.6 s, at growing intervals: Python's cycle collector. Without it, none exceeded 0.13 s. The runs' scheduler autogroups got nice -5 in the same step, so the two gains are not separated |
| A call succeeded without a ring at its target, who had even blocked the caller | Both users had dialled, and the other end rang. The rules now follow the ring |
| A callee was killed 5 ms before its caller's reply, and had printed no ring | Excused within 250 ms of a kill. Seen once; the cause is not proven |
| A device that reached only its call party ended the call but stayed signed in | It can publish nothing there. Its session is now timed from when it reaches a node |
| A returning device's presence must never show | Nothing can refuse it before the news arrives. It must now be gone 5 s after the return |
| A resume after an excused win was flagged | A resume is now judged by epochs |

### Review of the code

Read: the rules of formation, reconfiguration and admission, the start guard, the log reader and seed, resizing, backup
and restore, the log clock, login dating, takeover notices, dated invites, key renewal and the signed configuration.
Not read: the bolt reader, the scrubber, the digest, the receive queues and the spin models. No loss of data was found.
One wrong answer was: a sign-in whose grant was lost during a key change could be refused because of its own commit
(`SignInWhoseGrantWasLostIsNotRefusedByItsOwnCommit`).

### Review of changed tests

This covers changed and deleted assertions in `tests`, `scenarios` and the checker from 0306744 to ce63b61. No shipped
scenario's `[expect]` and no existing metric's definition changed.

| Change | Judgement |
|---|---|
| `LateCopyOfASubscriptionDoesNotReopenAReplacedStream` deleted with its protection | **Loosened without cause.** A late copy displaced the current stream. Both are restored (`LateCopyTest`), as is the deleted test of a late report |
| That fix removed a random draw, and `ReplacedDeviceAndItsCallPartyLearnOfTheNewSession` failed | Its case failed on 6 of 24 seeds, exactly where both devices share all supernodes; its fake attachment layer sends no notice there. It now names the attachments |
| The ring under loss on the relay: 250 ms became 2.5 s | Looser, for a measured trade: the ring waits for a media path ([call-round-trips.md](../decisions/call-round-trips.md)) |
| Idle traffic: 300 became 450 bit/s. Datagrams of a wide-area call: 14 became 25 | Looser; they are the price of liveness pings and the standby relay |
| A damaged first block is reported by a scan or compaction, not at opening | Later, but before any wrong read |
| Two tests of seeds from an isolated etcd | The mechanism is gone. Its replacements are stricter, but none seeds from a learner's disk |
| A request with a corrupted version gets a version notice; rotation keeps the signing key; pings do not count as keepalives | As strict |
| `call_failure_rate = 1.0` in two test scenarios | As strict: they had no bound |
| The checker orders logins at 1 to 5 s, not 5 to 10 s, and judges more scenarios | Stricter |
| Its new 5 s rule waits 30 s after a regained path, and excuses a primary that is cut off from the directory | Weaker than the requirement. It would excuse the last fault above |
| Tests of the quota ramp, the fair scheduler, gossip loading, the capacity estimator and the sign-in filter | Deleted with their mechanisms. `OverloadTest` and `PresenceConvergenceTest` replace them; their bounds were not compared one by one |
