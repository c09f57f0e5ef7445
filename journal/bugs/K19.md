# A supernode whose owner takes its uplink loses clients before it drains (open)

**Found by** a model, in [random storms](../results/random-storms.md#overload-exits), where an attempt to drain sooner did not help.

**Cause.** The process sees its owner's upload only as the delay of its own packets, and then waits 8 s in case the upload is short.
With a queue of 2 s, the first client left after 4.4 s and the supernode began to drain after 10.5 s.

**Attempts.** Neither was kept.

| Change | Result |
|---|---|
| Drain at the first low estimate | The test passes. But it gains nothing in the comparison below, and in the random storms an earlier drain gave 6 exits instead of 7 |
| Also give a suspected supernode 4 s instead of 2 | The first client leaves after 5.4 s, and `StandbysReportADeadSupernodeAheadOfTheKeepalive` fails |

`owner-traffic` with 2,000 clients for 70 s, simulated, seeds 1 to 4. No call failed or dropped in any run.

| Uploads | Overload exits, waiting 8 s | Not waiting | Drains, waiting 8 s | Not waiting |
|---|---|---|---|---|
| One of 50 s | 0, 1, 0, 0 | 0, 0, 0, 0 | 24 | 25 |
| Four of 3 s | 0, 3, 0, 1 | 0, 2, 1, 2 | 78 | 78 |

That is five exits either way. Short uploads start as many drains with the wait, probably because a queue of keepalives starts one at once.

No change covers every buffer. The first evidence is a probe that has waited in the queue, and the request to leave waits there again. So
with a queue of q, a client hears it after at least 2q, and until q sees exactly what a dead supernode shows.

**Effect.** The clients move to their standbys without being asked, and stay callable. The run counts an `overload_exits`.

**Tests.** `SuddenUploadPhaseTest.ExpectedFailureSupernodeDrainsBeforeAClientLeaves`, beside `SuddenUploadTest.ClientsMoveAndStayCallable`.
With one start time, it began to pass after an unrelated change. Over eight start times 0.7 s apart, the client left first in six, so the test now tries all eight.
