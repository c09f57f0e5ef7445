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
