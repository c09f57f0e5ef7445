# Replies can come after 5 s on a machine that is short of CPU time

Found by a model, in the audit: replies took 5.01 to 5.8 s on a loaded machine.

**Why no fix exists.** A reply is written by the process. If that gets no CPU time between a request's arrival and
its deadline, no design can answer in time. An earlier internal timeout only moves the bound: it tolerates a longer
stall, and refuses sign-ins that need the 4.5 s, of which a permit wait alone takes 2.1 s. The promise therefore
keeps its assumption of a timer that is at most 0.5 s late, or 0.25 s for a command that waits for the disk.

**What was removed.** The product's own stalls: [waits for the disk](disk-wait-stops-call-audio.md) on the network thread. Every
deadline counts from the command's submission, so [waiting for other commands](../decisions/command-order.md) adds nothing.

**Test.** `CommandOrderTest.ExpectedFailureReplyIsInTimeAlthoughTheProcessGetsNoCpuTime`.

**Outcome.** A limit: for any design and any timeout, a stall that begins just before the timer fires and lasts past 5 s delays the reply. Replying at once
is no way out, since the stall can begin before the request is read. `ProcessThatGotNoCpuTimeRepliesAsSoonAsItRuns` replaces the expected failure.
