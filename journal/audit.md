# The black-box audit

The harness and its checker share authors and assumptions with the product. The audit was written
from the requirements and the manuals alone, and uses only the public commands. `make audit` repeats
it; [promises.md](../docs/promises.md#the-audit) describes it. All runs below used 8 shared cores of a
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

It does not judge `storm_recovery`, presence or audio gaps during the faults, partitions, packet loss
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

## Repeat after the last fixes

`make audit` (seed 1) at 8e1b2cc, on four cores of its own: no violation of any rule, and none of
81,054 replies late. That does not explain the first item below; it suggests that it needs contention.

## Open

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
