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
  loss. [Unless the queue delivers everything](bug-upload-makes-call-skip-frames.md), the sender goes to 70% of that rate, in one copy. It marks the frames as following a pause, so that the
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

**Open.** On 54 links at each rate from 20 kbit/s up, no call ended, but silences reached 16 s over TCP, and 32 s with two slow ends.
`VerySlowUplinkTest.ExpectedFailureTcpEndIsNeverSilentFor10Seconds` shows it at 15 kbit/s, where the call ends.
