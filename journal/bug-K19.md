# A supernode whose owner takes its uplink loses clients before it drains (open)

**Found by** a model, in [random storms](random-storms.md#overload-exits), where an attempt to drain sooner did not help.

**Cause.** The process sees its owner's upload only as the delay of its own packets, and then waits 8 s in case the upload is short.
With a queue of 2 s, the first client left after 4.4 s and the supernode began to drain after 10.5 s.

**Attempts.** Neither was kept.

| Change | Result |
|---|---|
| Drain at the first low estimate | The test passes. But every short upload then ends a term, and doubles the wait before the next; in the random storms an earlier drain gave 6 exits instead of 7. A comparison on `owner-traffic` was cut short, and shows nothing |
| Also give a suspected supernode 4 s instead of 2 | The first client leaves after 5.4 s, and `StandbysReportADeadSupernodeAheadOfTheKeepalive` fails |

No change covers every buffer. The first evidence is a probe that has waited in the queue, and the request to leave waits there again. So
with a queue of q, a client hears it after at least 2q, and until q sees exactly what a dead supernode shows.

**Effect.** The clients move to their standbys without being asked, and stay callable. The run counts an `overload_exits`.

**Tests.** `SuddenUploadTest.ExpectedFailureSupernodeDrainsBeforeAClientLeaves`, beside `ClientsMoveAndStayCallable`.
