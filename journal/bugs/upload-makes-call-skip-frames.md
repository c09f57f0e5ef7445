# An upload made a call skip most of its frames

Found by a model, as a tester of [the fix of K37](K37.md), which caused it. With one TCP upload on a link of 2 Mbit/s and
a buffer of 1.5 s, 27% of the frames arrived. Before that fix, 98% did.

**Cause.** Any changing queue above 300 ms lowered the limit, whoever filled it. The upload took what the call gave up, so
the queue never drained, and each report measured the previous limit.

**Fix.** Such a queue only slows the probes. It limits frames if it loses 25% of them, exceeds 2 s, or grows so fast that
less than 80% of a TCP sender's frames arrive.

**Test.** Both cases of `SharedQueueTest.QueueOfAnUploadCostsNoFrame` failed without the fix. The tester's script holds, with 98%.

**Cost.** A backlog over TCP is limited later. In that entry's table, the longest silence of one slow TCP end went from 3.0
to 4.0 s. With two slow ends, one on TCP, it went from 13 to 7 s, but from 11.5 to **30 s** if their relay dies.

## Buffers of over 2 s

The same loop remained there: with a buffer of 3 s, 41% of the frames arrived.

**Fix.** A limit drains a queue of the call's own frames. If the delay stands for 2 s of limited frames, the queue is another
program's, and twice that delay, up to 6 s, causes no limit until it has emptied (`ForeignQueueDetector`).

**What failed.** The first version took the delay from each path. A relay that is reserved behind the queue takes the queue for
its base delay, so the verdict was reset every 8 s, and a TCP end kept 37% of its frames. The second version also accepted a
link of 20 kbit/s with an unbounded buffer, whose queue the call's own probes kept up: frames were 70 s old, not 12 s.
The queue must now have delivered 30 frames a second once.

| Real processes, `tc tbf` at 2 Mbit/s, one CUBIC upload, 90 s, one run each | 6eebdbf | Now |
|---|---|---|
| Buffer of 1.5 s | | 98% |
| 3 s | 40% | 91%; all after 30 s |
| 4.5 s | | 73%; all after 50 s |
| 3 s, an end without UDP | 23% | **63%**, with silences of up to 4.7 s (3.2 s before) |

**Test.** `SharedQueueTest.LimitEndsIfItDoesNotDrainADeepQueue` failed without the fix over TCP. Its UDP case passed, because a
new relay hid the queue. `DeepBufferTest` guards against the second version.

**Cost.** Finding out skips frames once for each upload. A TCP end shares the upload's losses, and each stalls it for a round
trip of 3 s.

## A TCP end beside an upload (open)

The link allows more than 63%: the call needs 4% of it. These runs had real processes, a router with `tc tbf` at 2 Mbit/s and 3 s, and one CUBIC upload
for 90 s, one run each. The cells have the share of frames that arrived.

| The call's connection | Unchanged | 32 KB unsent, not 2 | No frame limit | Both |
|---|---|---|---|---|
| BBR, that machine's default | 58% | 63% | 71% | 80% |
| CUBIC | 72% | 82% | 82% | 92% |
| Reno | 66% | | | |

Three things lose frames. The limit skips some while it tests whose queue this is. The kernel's window was seen at 4 segments under BBR and 11 under CUBIC, at
round trips of about 2.5 s, and the backlog limit then drops the rest. And each loss stalls the connection.

None of the changes was kept. The two limits are [what keeps a call alive on a slow link](K37.md), and the frames that they drop here would be 3 s late or more.
An unprivileged process can by default choose only Reno or the system's algorithm, and Reno gained little.

`SharedQueueTest.ExpectedFailureDeepQueueOfAnUploadCostsNoFrame` shows the first cause: 16% of a minute's frames over TCP, and 12% over UDP. The emulator has no congestion window.

## The low rate

The trial now uses [the low rate](../decisions/low-rate.md), and a queue that loses nothing never limits a call below it. So the trial costs quality, and no frame:
`SharedQueueTest.DeepQueueOfAnUploadCostsNoFrame` was the expected failure, and passes with an application that follows the rate event.
One that ignores it lost 7% of that minute's frames, against 12 to 16%, and keeps an expected failure. The kernel's window and the stalls of real TCP were not measured again.
