# Checking the safety promises

## Problem

A run with no violation says little unless the checker can fail and the workload reaches the fault.

## Broken builds

| Option | Verdict |
|---|---|
| Switches in the product | Ships broken code |
| A patched tree for each mutant | A second build each |
| One patched file, linked ahead of the libraries (chosen) | One compilation and one link each; a run takes 2-8 s |

Violations of the mutant's promise with seeds 1 and 2, in `tests/mutants/scenario.toml` at 150 clients.
The two marked rows ran before its last two events were added.

| Mutant | Violations | Kept |
|---|---|---|
| `early_acknowledgement` | 34, 28 | yes |
| `unknown_outcome_as_refusal` | 24, 26 | yes |
| `no_client_deadline` | 224, 190 | yes |
| `no_retry` | 119, 104 | yes |
| `resume_without_ownership` | 64, 54 | yes |
| `undated_retry` | 39, 36 | yes |
| `no_permit_wait` | 18, 21 | yes |
| A ring before its first permit | 2, 7; at 250 clients 2, 3, 0 | no |
| A permit that never expires | 0, 5 | no |
| A read that skips the log (marked) | 0, 0 | no |
| No second challenge (marked) | 0, 0 | no |

So one run of the simulator does not reliably reach those four rules. They rest on the models and on
`TakeoverTest` and `CallSetupTest`. The scenario now has 250 clients, for a wider margin.

## Random fault schedules

`cedarline simulate scenarios/random-faults.toml --random-faults N --seed S`, at a794b23, and again at
610ee5e with 100,000 added to each seed. No schedule failed or crashed.

| N | S | Changes |
|---|---|---|
| 700 | 1 | none |
| 600 | 10000 | 100 clients, 3 replicas, 200 second-device logins and 100 account changes per user-hour |
| 400 | 20000 | 100 clients, `sign_in_capacity=5`, 60 second-device logins per user-hour |
| 300 | 30000 | 100 clients, 3 replicas, 5% loss, 1,000 contact changes and 300 calls of 1 s per user-hour |

They found none of the defects in [login-order.md](login-order.md) or below.

## The wall clock

I expected a step to change nothing, since the state machines have no wall clock. Real processes
under libfaketime showed otherwise.

- With the clock 3 h ahead, restarted replicas formed no quorum in 90 s. gRPC's timer threads sleep in
  Abseil until an absolute wall-clock time, so the reconnect timers never fired. libfaketime moves that
  deadline ahead of the kernel's clock; by Abseil's source a real backward step does the same to a
  sleeping thread, but I did not step a kernel's clock. `directory/rpc/monotonic_wait.cpp` replaces the wait.
- By the code, a forward step made queued datagrams look an hour old, and a replica drops those. A delay
  longer than the socket's backlog now counts as none.
- Replicas aborted in `timerfd_settime`, which libfaketime intercepts even for `CLOCK_BOOTTIME`. That
  is libfaketime's doing. The event loop now makes the system call directly.

## Reflection

Relays, links and replicas each had a test against amplification, and dial-backs had none. A request with a payload of
17 bytes that named a silent dialer made a supernode send it 408 bytes of hellos. Such a request now
carries 512 bytes of padding. Sending one hello only would have made a round fail on one lost packet.

## Named faults and their tests

Tests whose names start with `test_` run real processes.

| Fault | Result | Tests |
|---|---|---|
| A replaced session disconnects late | The user stays callable, and online if the new session publishes within 2 s | `test_late_disconnect_of_replaced_session_leaves_user_online_and_callable`, `TakeoverTest.LateSignOutOfReplacedSessionChangesNothing` |
| A device is killed, and the user signs in through another replica | Only the new device rings | `test_killed_device_neither_rings_nor_resumes_after_a_login_elsewhere`, `TakeoverTest.SignInThroughAnotherReplicaLetsOnlyTheNewDeviceRing` |
| A client restarts on its address while a relay holds its reservation | It is served | `CallSetupTest.ClientThatRestartsOnTheSameAddressIsServed` |
| The wall clock steps an hour, or is earlier after a restart | Sign-in, back-off and expiry are unaffected | `test_wall_clock_step_affects_no_sign_in_back_off_or_expiry` (etcd's clock is not stepped) |
| A wiped or old replica and a lagging one could form a majority | No write is lost | `test_faulty_and_lagging_replicas_wait_for_the_paused_one`, `test_faulty_replica_does_not_elect_a_running_lagging_one` |
| A state transfer is cut | It restarts | `test_state_transfer_is_cut_part_way` |
| The directory is overloaded | No `wrong_password`, and clients keep retrying | `AdmissionTest.OverloadedDirectoryNeverSaysWrongPasswordAndClientsKeepRetrying` |
| A client's disk takes 6 s for a write | A refusal within 5 s, and the retry signs in; no resume precedes its counter's sync | `test_sign_in_on_a_slow_disk_is_refused_in_time_and_then_succeeds`, `test_command_that_waits_behind_a_slow_disk_is_answered_in_time`, `test_resume_is_not_sent_before_its_counter_is_synced` |
| A state directory is cloned | One live session | `test_cloned_state_directory_leaves_one_live_session`, `TakeoverTest.ClonedStateDirectoryLeavesOneLiveSession` |

## Where each check is

`make test` runs all of these.

| Check | Test |
|---|---|
| Every event kind on real processes | `tests/e2e/test_storm.py` |
| [Random fault schedules](../../docs/simulator.md) | `tests/e2e/test_simulate.py` |
| Empty, old, corrupt and full disks, and faults during recovery | `tests/e2e/test_recovery.py` |
| The client's deadline | `FailoverTest`, `SignInTest` |
| Takeovers, retries and permits | `TakeoverTest`, `LoginOrderTest`, `TakeoverNoticeTest`, `DuplicateRequestTest`, `CallSetupTest` |
| The rules of recovery, permits, logins and takeovers, exhaustively at a small size, and weakened rules that must fail | `tests/models/test_models.py`, on `models/*.pml` |
| A short [audit](../results/audit.md), and its checker | `tests/e2e/test_audit.py` |
| The checker, on written histories | `tests/harness/checker` |
| The checker, on broken builds | `tests/e2e/test_mutants.py` |
