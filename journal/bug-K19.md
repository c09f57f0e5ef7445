# A supernode whose owner takes its uplink loses clients before it drains (open)

**Found by** a model, in [random storms](random-storms.md#overload-exits), where an attempt to drain sooner did not help.

**Why it stays.** The process sees its owner's upload only as the delay of its own packets. Its first evidence is a probe
that has waited in the queue, and its request to leave waits there again. So with a queue of q, a client hears it after
at least 2q, and until q sees exactly what a dead supernode shows. To keep the clients, they would have to wait for twice
the longest buffer before they replace any silent supernode, which delays every recovery from a real failure.

**Effect.** The clients move to their standbys without being asked, and stay callable. The run counts an `overload_exits`.

**Tests.** `SuddenUploadTest.ExpectedFailureSupernodeDrainsBeforeAClientLeaves`, beside `ClientsMoveAndStayCallable`.
No further fix was tried.
