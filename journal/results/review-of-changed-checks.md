# Review of the changed tests and checks

The reviewer is a model that wrote none of the changes. It read the diff of every existing file in `tests`, `scenarios`, `models`, `tools/audit` and `src/harness`
from d3a7b77e to 081ec0da, except the tests added to `witnessed_restart_test.cpp` before 9d3f3ae7. Runs used the build of 9d3f3ae7, on a machine with a load of 70 to 180.

## Existing tests

No scenario's limit, seed or workload is looser, and no mutant changed. The scenarios that were copied into the repository equal their originals, except for added
expectations in `long-outage` and `distant-calls`. No limit of the checker depends on the permit's lifetime. These tests accept more than before, each after a deliberate change:

| Test | Change | Judgement |
|---|---|---|
| `ExcessThatCanBeRefusedIsAnswered...`, `SaturatedReplicaRefusesAResume...` | The first now sends password sign-ins, and the second expects grants | Resumes are no longer refused. Goodput must now be 0.9, not 0.75. **No test bounds the unanswered resumes at 1.4 times the capacity** |
| `SignOutThatOnlyTheDirectoryReportsIsAHangUp` | Timeout from 1 s to 2 s | A cost of the permit of 3 s, which is renewed every 1.5 s |
| `test_threads_share_the_sign_in_capacity` | The load starts 3.1 s after the replicas | Same bounds. A cost of that permit too: a started replica holds its grants for 1 s longer. The test no longer covers that period |
| `RingsConnectsAndHangsUp` | One hint request, not none | A cost of the dated invite |
| `UsersWhoDialEachOtherShareOneCall` | Offsets up to 99 ms, not 100 | The callee rings earlier. Offset 0 is still covered |
| `CallerBacksOffWhileItsRelayDropsEverything` | Runs without hints | **The backoff with a dated invite was not found in any test** |
| `RestoredSessionTest` | Waits for the grant, not for `signed_in` | As strict. `signed_in`, and the metrics that use it, can now precede the grant; `resume_wait` measures that |
| `NoTokenFromBeforeADeletion...` | A new token works after 61 s, not at once | Documented, and the refusal is asserted |
| The distant client's hint | One attachment in it, not two | The test is newer than d3a7b77e, and the rule was reverted with figures |

The deleted tests of old store formats have replacements in `tests/migration`. Each expected failure that was removed asserts as much as before, or has a replacement that does.
`ExcessLoadCostsNoGrants` passes with the loss in the first row. Two expected failures now try more phases or seeds. The audit's pauses still lie on both sides of the permit's lifetime.

## Freezes of machines

Read: `freeze_monitor.cpp`, `process_recorder.cpp`, `machine_freezes.cpp`, `evaluation.cpp`, `verdict.cpp`, and how the analyzers treat a frozen device.
No way was found to excuse lag, or a late reply, for longer than the recorded freeze, or on another machine.

Each run was a `swarm` of 100 clients and one replica on two loopback addresses, with second-device logins. SIGSTOP stopped host 1 at 17 s.

| Build | Stopped | Recorded freeze | `check` |
|---|---|---|---|
| Product | Every process, 0.55 s | 540 ms | `pass`; worst lag 217 ms, or 558 ms without the correction |
| Product | All but the monitor, 4 s | None | `invalid`: lag of 4,029 ms |
| `no_client_deadline`, replica paused for 15 s | Every process, 0.55 s | 540 ms | `fail`: 38 violations of `sign_in_deadline` in 201 attempts, with and without the correction |

Two wrong setups came first. A mutant needs `cedarline-directory` beside it, or no replica starts. And a `partition` of the only replica caused no retryable refusal,
so both mutants of `sign_in_deadline` passed, with and without the correction. The product was not run with the paused replica.

### Open: a short freeze excuses too much

A freeze counts as a `suspend` event, whose effects do not depend on its duration. The limit of 0.5% therefore does not bound them: it allows 250 ms on every machine every 50 s.

- Every call that is open on the machine leaves `call_continuity` for good. In a constructed history, a freeze of 250 ms hid a drop 60 s later: `dropped_calls` was 0, not 1.
- `recovery_time` starts again at the freeze's end: 0.75 s, not 23 s.
- By reading: the machine's open samples of `presence_lag` start again, and calls dialled in the 3 s before it leave `call_failure_rate`.

`ignoring_freezes` has the uncorrected figures, but the verdict does not use them. A fix would excuse only a drop within a timeout of the freeze, and subtract the freeze from
open samples. The tests are in the commit "Show that a short freeze of a machine hides a later drop and the recovery time".

Since fixed for freezes of up to 3 s, the lag that a valid run may have anyway: they now stop only the clock of reply deadlines. Longer ones still count as `suspend`, and the limit allows one on each machine every 10 minutes.

Smaller: only a record of a device or of late actions ends a freeze. With `--directory-cores`, the monitor watches only the workers' cores.
It does not lock its memory, so paging that stalls every process would count as a freeze (not tried).

## Not checked

New test files, and whether the fixes behind removed expected failures are complete. Of the changed tests only `MachineFreezes.*` was run, and no spin model. No real machine was frozen.

## Second review: 081ec0da to bca87f45

Another model that wrote none of the changes read the diff of every existing test, model, checker rule and audit rule. No existing scenario's settings changed.
Runs used the build of 62ab02c1, at a load of 60 to 110. Changes that are not listed only add assertions, or follow a renamed file or a signature.

| Change | Judgement |
|---|---|
| A freeze of up to 3 s stops only the device's active time | Stricter: it excuses a subset of what it did. A scenario's `suspend` first ends the machine's freeze, and a suspended device gets neither of its records. A longer freeze that a record cuts short still counts as long, as before |
| `test_restart_of_every_supernode_fails_few_calls` | **Looser, and stated** in the known issues: CI now enforces 2%, not 1%, though on eight seeds. Restoring it needs [a fix of the product](../bugs/pool-restart-fails-one-percent.md) |
| `BlockedContactSeesNoPresence` | Waits 15 s longer for `offline`, within the promised 60 s. It now also forbids a presence that was published after the rollback |
| `KeyThatOneUserRequested...` | Same assertion. It recognizes the request by a size over 400 bytes, which another packet could have. That it fails without its rule is its author's result, and was not repeated |
| `SessionWithoutListsTest` | Its three cases remain in `SignInBeforeOutageTest`, with lists that are too long to wait for |
| The audit judges an `answer` at the time of the connection | Looser only for a call of that id that had connected in that process before the replacement. Tests keep a later connection, and another call's, violations |
| The audit takes `blocked` for no read of a block if the callee has set a call policy | Needed, since the policy gives the same error. Only the trials set one, so the main workload is judged as before |
| `test_short_audit_finds_no_violation` has `--no-witnesses` | The same deployment as before. **CI does not run the audit with witnesses** |
| `Generator` waits for the event `enrolled` | Same assertion |

**A late build still fails.** A freeze was inserted at 15 s into a simulated history of `no_client_deadline`, whose header was changed to four machines. The records within the freeze were moved to its end.

| Freeze | Verdict | Violations of `sign_in_deadline`, with and without the correction | One reply that took 9.63 s counts as |
|---|---|---|---|
| 0.5 s | `fail` | 913 and 913 | 9.13 s |
| 2.9 s | `fail` | 901 and 913 | 6.73 s |

`dropped_calls`, `recovery_time` and `call_failure_rate` were equal with and without it. The first attempt kept the header of one machine, for which `check` corrects nothing.

### Failures by chance

The new real-time tests were read for races, shared ports, rate limits that a faster machine would reach, and missing packages. The fixed ports 2900, 3000 to 16383 and 20000 to 20004 are bound only on a test's own address.

One cause was removed. Simulations now run beside each other on all cores, but had a timeout of 200 s, of which two took 121 and 150 s in an earlier, slow run of the suite. No result depends on wall time, so it is now 800 s.

| Tests | Runs, all as expected |
|---|---|
| `test_large_directory.py` | 40 |
| `test_emulated_supernodes_answer_notices_and_directives` | 10 |
| The six new or changed tests of `test_sip_gateway.py` | 10; the two of RTP ports 10 more at bca87f45 |
| The two tests of `test_administration.py` that were expected failures | 20 |
| The strict expected failure of `test_store_confirmation.py` | 10 |
| The 85 new unit test cases at 62ab02c1 | 3 |
| `RtpPortPoolTest`, whose first port is random, after its last change | 300 |

Not run: an idle machine, the sanitizers, the simulation stage, the audit, and the changed tests of `test_c_interface.py`, `test_package.py` and `test_bench.py`.
