# A fresh permit for `answer`

## Problem

A machine that was [paused with all its clocks](../bugs/K14.md) could answer after a newer login. Only a permit that is requested after the command
prevents that (`models/answers.pml`), and a call fails if its audio takes over 1 s from the answer.

## Options

The reference storm on consumer links, simulated: round trips of 20 to 250 ms, 8% of the hosts with 50 to 150 ms more each way, five replicas 30 to 145 ms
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
A tester saw it without a directory too: `answer` fails, and the caller gets `call_connected` and then `permit_expired`. With the caller's clock, `CallerIsConnectedExactlyIfAnAnswerWithoutTheDirectorySucceeds` finds no such time.

Not built: reporting `call_connected` and sending audio at once, and holding back only the reply and the caller's audio. That should cost almost
nothing, but a replaced session would be heard.

Also not built, and not modelled: the caller's clock dates the permit. The callee repeats in its answer the last timestamp of the caller that it had received when it
requested its current permit, and the caller refuses an answer whose timestamp is older than a permit's lifetime. Only then would the callee need a fresh permit. That
costs no round trip and no request, and is the option to try before permits come from witnesses. It fails if both ends are paused together, as two guests of one host can be.

`CallTest::connect_call` gives the answer's permit no latency. Two tests of path selection fail if the audio starts 50 ms after the answer, for any
reason: `LeavesARelayWhoseQueueGrowsAndLosesNoFrame` and `SignalsAreNotPacedDuringTheMoveToTcp`. That was not traced.
A review swept the permit's round trip. From 50 to 180 ms, an end was still on the relay after 2 s, which [is fixed](../bugs/call-leaves-growing-queue-late.md).
The move to TCP passed at every delay from 20 to 300 ms in that later build.

## The caller's clock, as built

Witnesses take two round trips, so the option above became necessary. `models/answers.pml` now has the caller's clock, and three more variants that fail.

- The callee keeps a lower bound on the time since the dial on the caller's clock (`DialClock`): the latest age that the caller has stated, plus 98% of its own
  time since. A pause only lowers it. Each permit is dated by that bound at its request. The bare timestamp of the first sketch was too old, since a caller sends one a second.
- The answer carries that date plus the permit's lifetime. The caller connects, and plays audio, only if it arrives before then, or once the callee says that a fresh permit has
  confirmed it. So `call_connected` at the caller is no longer premature.
- The callee sends audio from the command on. The built-in voice and the harness's users do so; an application that waits for `call_connected` is heard no later than before.
- The callee still asks for a fresh permit, and connects by it. Only if that takes over 0.7 s does it connect by the caller's acceptance.

Three alternatives were rejected by reasoning:

| Alternative | Why not |
|---|---|
| `call_connected` at the command, as in 0.2 | A replaced session would report it |
| Early audio by the caller's clock, but `answer` succeeds only by a fresh permit | If no source answers, a call that has carried audio for 4.5 s must end. A missing answer should never end a call |
| The directory sends the permit to the caller too | The caller's audio still starts after one and a half round trips |

**What is weaker.** If both machines are paused together with all their clocks, and the user logs in elsewhere meanwhile, the caller hears the replaced session until
the refusal arrives. If no source answers within 0.7 s, `answer` succeeds too (`PAUSED_CALLER`, and `ExpectedFailureReplacedSessionCannotAnswerACallerThatWasPausedWithIt`). With one machine paused, nothing is weaker.

**Wrong guess.** I expected the date to cover every round trip up to 1 s. It needs the timestamp's transit, the permit's age and the answer's transit to fit into 2 s. The
first permits are dated by the invite, which a stranger sends only after a lookup. At round trips of 800 ms the caller therefore refuses an answer that comes within about 1.5 s of the ring.
A witness's permit lasts 15 s, so a distant callee asks for one at once.

| `distant-calls` (720 to 880 ms), 2,000 clients, seeds 1 to 3 | Failed calls |
|---|---|
| A fresh permit | 77%, 74%, 80% |
| The caller's clock | 62%, 62%, 66% |

Two details cost a test each. Sending the confirmation as a new state added two datagrams to every call, so it is sent only if the caller may refuse the date. Repeating the
caller's acceptance in every state, 3 bytes, pushed `VerySlowUplinkTest` over its 10 s.

Permits later became 3 s long, and the invite got a signed age, so [that call needs no witnesses](ring-latency.md#distant-calls).
