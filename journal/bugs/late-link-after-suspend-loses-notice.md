# A replaced device kept its session if its link returned just after it woke

**Found by.** A model, as a tester, in the fix of [an earlier bug](restart-loses-acknowledged-notice.md).

**Symptom.** Devices were suspended for 8 s and replaced. Meanwhile one of their supernodes restarted and the other was cut off. Of those whose
link returned 0.5 to 1.5 s after they woke, 10 of 12 never learned of it. After three earlier suspends, others learned 30 s late.

**Cause.** A silence of 3 to 14 s caused a validation only if the route was intact at its end, but a device that runs without a link marks its
attachments overdue. The supernode that had been cut off then answered with its state intact, and counted as holding a notice that it never got.
A rate limit deferred the validation after a fourth suspend.

**Fix.** Every silence of over 3 s causes a validation, and the rate limit is gone. A detached client sends it once it is attached, so one that a full
pool keeps refusing sends one in all.

**Test.** `NoticeContinuityTest.ReplacedDeviceLearnsOfItAfterItsLinkReturns` cuts the links of clients and supernodes. 42 of 100 seeds failed before,
and 0 of 400 after. On real processes, all 20 devices learned within 3.4 s of their link's return.

**Cost.** At most one validation for each silence, so one in 3 s. A model, as a tester, counted an idle client's packets to the directory in 90 s:
1 or 2 at round trips of up to 1.2 s, 11 at 0.8 s with 10% loss, and 35 at 1.6 to 2.2 s (70 over TCP). Commit 945a53e sent 1 or 2 (10 over TCP).
`pool-loss` at 6,000 clients, seeds 1 to 7 and 22:

| | Before | After |
|---|---|---|
| `directory_datagrams_per_second` | 453-478 | 453-477 |
| `directory_attempts_per_second_max` | 475-640 | 520-683 |
| `directory_amplification` | 2.52-3.07 | 2.63-3.31 |
| `orphan_recovery_p99` | 2.9-3.9 s, mean 3.3 s | 3.0-4.9 s, mean 3.6 s |
| Runs that miss an expectation | 1 (`audio_gap_p99`) | 2 (`orphan_recovery_p99`, seeds 1 and 2) |

The added validation follows the attachment, and no path was found by which it delays recovery. Eight seeds do not exclude one.
In `sharp-storm`, seed 1, the directory's datagrams went from 335 to 336 a second.
