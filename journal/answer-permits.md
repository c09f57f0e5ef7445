# A fresh permit for `answer`

## Problem

A machine that was [paused with all its clocks](bug-K14.md) could answer after a newer login. Only a permit that is requested after the command
prevents that (`models/answers.pml`), and a call fails if its audio takes over 1 s from the answer.

## Options

The brief's storm on consumer links, simulated: round trips of 20 to 250 ms, 8% of the hosts with 50 to 150 ms more each way, five replicas 30 to 145 ms
apart, and the leader's disk wiped. It had 3,000 clients for 12 minutes, at 4 calls a user-hour.

| Option | Failed calls, by seed | Of |
|---|---|---|
| No fresh permit (before) | 0, 0, 0 | 6,036 |
| The permit, and then the answer to the caller | 20, 37, 17 | 6,033 |
| Both at once, with the request repeated every 100 to 250 ms | 2, 1, 1 | 6,036 |
| Both at once, and the request goes to every replica (chosen) | 1, 0, 2, 0 | 7,998 |

The first design that I was given was the second row, at 1.2%: twelve times the target. In the last two, the caller's first frames travel while the
callee waits for the permit. The callee neither reports `call_connected` nor sends or delivers audio before it has that. The samples are too
small to separate those two rows.

## Cost

About 0.04% of the calls on such links, against a target of 0.1%. Each had its audio after 1.02 to 1.08 s, with a slow access link and a busy CPU, or during an election.
Where the permit's round trip and half of the media path's exceed 1 s, every call is late: at 800 ms everywhere the callee is heard after 1.2 s, not 0.8 s.
`ExpectedFailureCalleeThatIsAsFarFromTheDirectoryIsHeardInTime` shows it. At first `EarlyAnswerTest` hid that, because it counted from the reply to `answer`. A right answer was put before that time.
A slower source of permits would cost more. Each answer adds one log entry for each replica.

The caller of a paused, replaced callee may report `call_connected` for one round trip, without audio, if it has missed its own notice too.
A tester saw it without a directory too: `answer` fails, and the caller gets `call_connected` and then `permit_expired`. No test shows that.

Not built: reporting `call_connected` and sending audio at once, and holding back only the reply and the caller's audio. That should cost almost
nothing, but a replaced session would be heard.

Also not built, and not modelled: the caller's clock dates the permit. The callee repeats in its answer the last timestamp of the caller that it had received when it
requested its current permit, and the caller refuses an answer whose timestamp is older than a permit's lifetime. Only then would the callee need a fresh permit. That
costs no round trip and no request, and is the option to try before permits come from witnesses. It fails if both ends are paused together, as two guests of one host can be.

`CallTest::connect_call` gives the answer's permit no latency. Two tests of path selection fail if the audio starts 50 ms after the answer, for any
reason: `LeavesARelayWhoseQueueGrowsAndLosesNoFrame` and `SignalsAreNotPacedDuringTheMoveToTcp`. That was not traced.
A review swept the permit's round trip. `GrowingQueuePhaseTest` is the expected failure: from 50 to 180 ms, an end is still on the relay after 2 s, but no frame is lost.
The move to TCP passed at every delay from 20 to 300 ms in that later build.
