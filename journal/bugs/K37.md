# A call on a slow uplink fell silent (K37, K18)

**Found by** a model, in `storm scenarios/real-morning.toml --seed 90419`. Cross traffic left one end 27 of 527 kbit/s.
`simulate` with that seed also dropped a call of an end with that link, and that end has no UDP.

**What the link allows.** A frame of 100 bytes takes 166 over UDP and 192 over TCP: 66 and 77 kbit/s. So 27 kbit/s
carry 41% or 35% of the frames, one every 57 ms. The link forces loss, but no silence.

**Causes.** Nothing limited what a call sends to what its uplink carries.

1. TCP drops nothing. An end sent two copies, its backlog grew to a minute, and its connections starved each other into
   exponential back-off.
2. Each symptom caused more traffic: copies, probes every 100 ms, signals through three routers, and new relays. That
   alone exceeded the link. With two slow ends on UDP, it never ended.
3. Reservations timed out by round trips from before the queue. The replacements then released the only working relay.
4. Copies left in a fixed order, so the first took each free slot of the buffer, even if its relay was dead.

**Fix.**

- The receiver reports a *backlog*, with the rate of frames: a queue above 300 ms that grows or drains, or one with 25%
  loss. [Unless the queue delivers everything](upload-makes-call-skip-frames.md), the sender goes to 70% of that rate, in one copy. It marks the frames as following a pause, so that the
  gaps start no search. It returns to all frames within 14 s, or within 3 s after brief reports.
- For a minute after a report, both ends repeat probes after 0.7 s (2 s over TCP) and signals after 3 s. They replace a
  relay at most every 8 s while a path works, and wait 3 s for a reservation. Without a path they send five frames a second.
- The relay that delivered last is released last. The order of copies rotates.

**Results,** before that exception. With `SlowUplinkFixture`: 27 kbit/s for 100 s, on 18 links with buffers of 0.1 to 1 s. Each cell has the
longest silence, the mean share of frames that arrived from the slow caller, and the calls that ended.

| Slow end | Before | After |
|---|---|---|
| One, relayed over UDP | 0.3 s, 38%, 0 | 0.9 s, 40%, 0 |
| The same, and its relay dies | 7.2 s, 37%, 0 | 3.8 s, 39%, 0 |
| One, over TCP | 50 s, 6%, 0 | 3.0 s, 28%, 0 |
| The same, and its relay dies | 60 s, 6%, 1 | 5.6 s, 27%, 0 |
| Both, over UDP | 91 s, 34%, 2 | 1.6 s, 37%, 0 |
| The same, and their relay dies | 91 s, 18%, 15 | 4.5 s, 37%, 0 |
| Both, one over TCP | 96 s, 5%, 2 | **13.0 s**, 18%, 0 |
| The same, and their relay dies | 96 s, 4%, 12 | **11.5 s**, 17%, 0 |

Simulated `real-morning` dropped no call on seeds 1 to 12, 101 and 90419, before cause 4 and the exception were handled.
Five seeds had a silence above 2.4 s between running ends. One was the start of the cross traffic in seed 90419 (4.1 s). In the
others, of up to 5.7 s, the relay of a slow end died. Eight seeds missed `audio_gap_p99`, which is the longest gap of about 100. The final code dropped none on seeds 13, 14 and 90419, whose
longest such gaps were **2.2**, 1.0 and **4.0** s. No storm was repeated on real processes for this entry.

K18 (20 s of silence in one direction) fits these causes, but its history is gone, so that is not proven.

**What failed.** Reporting only a growing queue left UDP unlimited, and periodic audio then took every free slot of the
buffer from the bursts of probes. Limiting on any loss with delay starved a path with random loss, so those reports stop
after 8 s. A slow return after every report raised the impaired seconds of seed 90419 from 0.16% to 0.28%.

**Tests.** `SlowUplinkTest.TcpEndSendsOnlyTheFramesThatFit` and `TwoSlowEndsStayAudibleAndOutliveTheirRelay` failed
without the fix, and `PathQualityTest.CopiesForADeadRelayDoNotTakeEverySlotOfAFullUplink` without the rotation.

**Cost.** `EndState` has a new field; an older end ignores it and sends none. A queue at both relays also causes skipped
frames and a slower failover. While frames are skipped, their receiver notices a dead path only after 2.3 s.

## The backlog of a TCP connection

The thresholds above were tuned until two tests passed. A sweep of `SlowUplinkFixture` showed what that hid: one-way delays
of 15, 50 and 90 ms, buffers of 100, 191, 400 and 1,000 ms, one or both ends slow, with and without the death of the relay, two
seeds, 100 s each. The cells have the calls with a silence of over 10 s, and the longest silence.

| Free uplink, kbit/s | 15 | 20 | 27 | 35 to 100, seven rates |
|---|---|---|---|---|
| UDP, 6eebdbf | 0 of 96, 8.5 s | 0 of 96, 8.4 s | 0 of 96, 5.1 s | 0 of 672, 5.1 s |
| UDP, 326c5ab | 0, 9.4 s | 0, 8.4 s | 0, 5.1 s | 0, 5.1 s |
| UDP, with the [earlier move to TCP](udp-block-after-delay-spike.md) | **1**, 12 s | **1**, 10 s | 0, 6.2 s | 0, 5.1 s |
| A TCP end, 6eebdbf | 36, 50 s | 13, 56 s | 7, 22 s | 0, 8.2 s |
| A TCP end, 326c5ab | **2**, 12 s | 0, 6.8 s | 0, 5.1 s | 0, 6.3 s |
| A TCP end, with that move | 0, 8.8 s | 0, 6.8 s | 0, 5.1 s | 0, 6.3 s |

**Cause.** Only the receiver could notice a backlog, and only from the frames that the backlog held up. Meanwhile the sender queued
up to 256 KB for each connection, with every state behind it.

**Fix.** A connection with 2 KB unsent drops datagrams to a relay, as a full uplink does over UDP (`exceeds_call_backlog`, in the
transport and its emulator). With 4 KB, 5 of the 192 TCP calls at 15 and 20 kbit/s were silent for 10 s. While a queue persists, the other end
also sends one copy, not two, because the slow end must acknowledge each.

**Tests.** `VerySlowUplinkTest.TcpEndIsNeverSilentFor10Seconds` and `SocketTransportTest.BackloggedConnectionDropsOnlyDatagramsToARelay`
failed without the limit.

**Real TCP gains less.** The emulator has no acknowledgements, and those of the incoming audio take up to 26 kbit/s for each copy.
With real processes behind `tc tbf`, one run of 90 s each, the longest silence and the share of frames were:

| Rate in kbit/s, buffer in bytes | 20, 3,000 | 30, 3,000 | 45, 3,000 | 45, 15,000 | 70, 5,000 |
|---|---|---|---|---|---|
| 6eebdbf | 17.5 s, 3% | 10.0 s, 4% | 3.5 s, 33% | 6.3 s, 25% | 1.4 s, 50% |
| The limit alone | The call ended | 7.4 s, 4% | 5.8 s, 19% | 5.1 s, 35% | 1.9 s, 51% |
| And one copy | **11.0 s**, 2% | 7.8 s, 9% | 2.0 s, 31% | 5.1 s, 41% | 2.1 s, 53% |

**Cost.** One `ioctl` for each packet to a relay over TCP. For up to a minute after a backlog, a lost segment is audible.

**Open.** Below about 30 kbit/s over real TCP, or 25 over UDP, a call can be silent for 10 s or end.
`VerySlowUplinkTest.ExpectedFailureLinkOfFiveFramesASecondIsNeverSilentFor10Seconds` shows it at 8 kbit/s.

## The low rate

[The low rate](../decisions/low-rate.md) replaces skipped frames, and that entry has the sweep. From 20 kbit/s, about 90% of the frames arrive. An application that follows the rate event was never
silent for 10 s from 8 kbit/s over UDP, or from 15 over TCP (`SlowUplinkTest.LowRateCarriesTheSpeechOfTwoSlowEnds`, `LowRateCarriesTheSpeechOfATcpEnd`,
`LinksBelowTheLowRateAreNeverSilentFor10Seconds`).

**Still open.** Below that over TCP, and below 20 kbit/s for an application that ignores the event, a call can be silent for 10 s or end; the expected failure stays.
Real TCP behind a slow link was not measured again. It now has a sixth of the segments to acknowledge.

## Uplinks that show no queue

A model ran real peers over an emulated link. A call that *started* on 20 kbit/s lost 65% of its frames to its end, and so did one behind a buffer of 30 to 100 ms.
The receiver took loss for an overflow only together with a queue, which it measures from the path's lowest delay; the call's setup had already filled the buffer.

Loss that outlasts a search now starts a trial of the low rate, which ends after 8 s if the loss stays. Arrival times could tell a bottleneck from random loss without
a trial, but not behind a policer. `FullUplinkTest` failed in 25 of 48 cases, with 24 to 88% of the frames; now 45 exceed 93%.

**Cost.** A call with over 25% of random loss tries the low rate, and is paced for a minute. At 30%, a fixed rate still delivers over 65% of its frames, of a possible 70%.

**Open.**

- The other three cases, 20 kbit/s behind a buffer of one packet, deliver about 90%: `SlowCalleeTest.ExpectedFailureLowRateFitsABufferOfOnePacket`.
- Real TCP also acknowledges the other direction, which the emulator does not model, so the low rate takes about 26 kbit/s. At 20 to 30 kbit/s a real end lost 32 to 50% of its frames.
  Test: `SlowCalleeTest.ExpectedFailureLowRateFitsBesideTcpAcknowledgements`.

## A ring behind a queue

A callee with 20 to 40 kbit/s often lost its ring, or its answer, with `permit_expired`. The first permit is requested on an idle link. The punch, the reservations and the signals
then fill the buffer within a second, and the renewal was timed by the first permit's round trip.

**Fix.** The renewal comes earlier by twice the amount by which the fastest path's latest round trip exceeds the typical one. Its rate stays under one in 400 ms.

The cells have the lost rings of eight in `DropTailFixture`, before and after. That fixture delays a permit by the queue, but does not drop it or charge its bytes.

| Buffer | Up to 1 s | 1.5 s | 2 s | 3 s |
|---|---|---|---|---|
| 15 kbit/s | 0, 0 | 8, 0 | 8, **8** | 8, **8** |
| 20 | 0, 0 | 8, 0 | 8, **4** | 8, **4** |
| 30 | 0, 0 | 4, 0 | 4, 0 | 4, **3** |
| 40 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

**Tests.** `SlowRingTest.RingLastsBehindADeepBuffer` was the expected failure. `ExpectedFailureRingLastsBehindABufferOf3Seconds` shows what remains: the setup itself would have to send less before it can know the link's rate.

## A limit that holds while no report can arrive (failed)

At 8 kbit/s over TCP, the sender's limit rises to the full rate while its connections are stalled, because the reports that would lower it cannot be measured.
"Try one request at a time for an end with a slow uplink and no path" holds the limit while the end yields, and starts the low rate when a slow end loses its paths.
With the second of these, 11 of 16 calls at 8 kbit/s were silent for 10 s, against 9, and 2 of 16 at 12 kbit/s, against none. The first alone was measured only in
[the loss of the pool](pool-loss-drops-call.md#one-request-at-a-time-failed), where it gained nothing. It was reverted, and the three expected failures of slow links stay.

## A trial that other traffic spoils (open)

A model saw an end with 24 kbit/s send the full rate for 40 s, with two thirds of it lost. Its keepalives and its subscription timed out, and its presence lagged by 85 s.
The end had been a supernode, and its other traffic kept the buffer full during the trial of the low rate. So the receiver took the loss for random, and never asked for a limit again.

| Attempt: a limit despite a failed trial | Longest lag on that seed |
|---|---|
| At over 55% loss with a queue | 85.6 s, as before: a path that starts behind a full buffer shows no queue |
| "Try limiting the rate at over 55% loss despite a failed trial" | 60.4 s, which still breaks the promise |

The second passed the tests of calls. It was not kept, because there was no time to measure its cost under heavy random loss.
`BacklogDetectorTest.ExpectedFailureLossOfMostPacketsRequiresALimitAfterAFailedTrial` shows the cause.
