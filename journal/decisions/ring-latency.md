# The time to the ring, and distant calls

## Problem

At 234cfce a call rang after 0.44 s on good links, where six one-way delays to a stranger are 0.33 s and four to a contact 0.22 s. On consumer links the 99th
percentile was the ring's own deadline of 2.5 s. In `cases/distant-calls`, 205 of 990 calls failed although the path allowed them, and 250 at d3a7b77e.
A `--relay-only` caller failed at round trips of 700 ms.

Below, d is one delay between any two hosts, and R the round trip through a relay, 4d. All runs are of `simulate`. "Prototype an earlier ring and a quieter setup,
with switches" (d6f03697) has a switch for most rows.

| Name | Scenario |
|---|---|
| distant | `cases/distant-calls`, its own seed, `--media-sample 0.1` |
| morning | `real-morning` with 4,000 clients, 240 s, 12 calls of 8 s a user-hour, `--media-sample 0.1` |
| far | `cases/relay-replacement` (300 to 600 ms) with 2,000 clients, 100 s, 60 calls of 3 s a user-hour |

## Results

Three seeds each. Bold figures miss their target.

| Figure | 234cfce | Now | Target | Roofline |
|---|---|---|---|---|
| distant: failed and not forced, of about 1,000 | 205, 200, 245 | **39, 44, 52** | 20 | About 13 without a direct path over TCP |
| `baseline`: ring p50, s | 0.43, 0.43, 0.42 | 0.28, 0.28, 0.29 | 0.30 | Six delays and two commits for a stranger |
| morning: ring p99, s | 2.09, 2.28, 2.25 | 1.44, **1.67, 1.52** | 1.5 | |

The whole of `real-morning`, on its own seed and before the last change of the hint, failed 2 of 2,792 calls. Its ring p99 was **1.53 s**, and its `audio_gap_p99` 1.02 s, against 1.5 s; nothing here aimed at that gap.
It missed `time_to_callable_p99` (3.03 s) and `directory_amplification` (2.15). A shorter variant had an amplification of 2.67 at d3a7b77e and 1.88 with this work.

## Near calls: ring on the date

The callee waited for the caller's first packet, 4d after the invite. The permit takes 2d. So the caller now asks for the hint at once, and a callee rings on the dated invite
if R is at most 300 ms and the invite's supernode has room to relay. That supernode has just carried the caller's datagram, and the first packet follows before a person can answer.

| | Contact | Stranger | `baseline`, seed 1: p50, p99 |
|---|---|---|---|
| Before | 6d | 8d, or 10d if the lookup leaves its supernode | 0.44, 1.24 s |
| The date, up to R = 400 ms | 4d | 6d | 0.27, 0.59 s |

- **Wrong guess: 400 ms**, the existing bound of a prompt path. `MeetsBothDeadlinesAtTheLongestRoundTripAndFivePercentLoss` answers at once, and failed in its third call.
- A local caller asks for no date, because its first packet is faster than the log.
- **Cost.** One read of the directory for each call, and one more invite if the index answers first: 2 datagrams. A dial that is cancelled in its last 4d before the ring now rings, for at most a round trip.
- **Roofline.** Both counts are the least without a shared clock, while the directory forwards no invite. What remains is the wait for two commits.

## Consumer links: one path suffices

A ring waited for a path under 400 ms, or for two paths, and always for two if an end used TCP.

| The ring waits for | morning, 2,480 calls: failed; p50, p99 | far, 1,955 calls: failed; p50 |
|---|---|---|
| d3a7b77e | not run | 76; 2.43 s |
| A path under 400 ms, or two (with the changes below) | not run | 41; 2.42 s |
| A path under 700 ms | 0; 0.58, 1.88 s | not run |
| **A path under 1 s** | 0; 0.57, 1.41 s | 52; 1.69 s |
| The same, and the date up to R = 500 ms | 0; 0.55, 1.35 s | not run |

Each is one seed. The chosen row may fail a few more far calls than the second, and rings them 0.7 s sooner. The last was rejected for the test above.

## Distant calls

Only the direct path can carry their audio within 1 s. A stranger's permit arrives at 6d, and the callee may show its address only then. The caller has it at 8d, the
probes cross at 9d, and their echoes confirm the path at 10d. So audio arrived at 11d, or 4.4 s, while an answer can come at 3.0 s.

| Cumulative change, on distant | Failed and not forced |
|---|---|
| d3a7b77e | 250 |
| Permits of 3 s, dated by the invite's signed age; an answer takes the date of a later permit | 262 |
| Audio on the direct path before its echo, and copies there for 2R; the answer at once on that path and again after 80 ms; a ring at up to 2.8 s; a current hint | 49 |
| A second invite after 100 ms; a ring at up to 2.85 s | 32 |
| Two attachments in the hint, not one | 31 |
| The ring's deadline follows the permit, so a contact still rings at 2.5 s | 27 |

The changes of the third row were not measured apart. By cause, `late_audio` fell from 130 to 13, and `late_ring` from 121 to 31.
The second row gained nothing here, because witnesses already dated the answers. It fixed the same call in a network without witnesses. `models/answers.pml` has the later date; the model
was changed after the prototype, and before the merge.

**The second attachment in the hint was removed again.** With it, the three seeds failed 27, 28 and 29 calls, but `directory_amplification` was 4.1 on the first, against 1.4 at d3a7b77e. Without it, that
is 2.8 to 3.1, which is still a cost where every client is distant. I judged by one run that the rule saved one call in a thousand, as the commit's message says. The three later runs, on a later build, suggest 12 to 23.

- **Stale hints** were the surprise. A client updated its hint only if the index could not find it either. A lookup takes 2d more, which is late here.
- **Audio before the echo** goes only to the source of an authentic probe, and at most 25 packets in a call. An end that can forge its source can so aim them at [a third party](../bugs/K31.md).
- Not built: the punch before the permit, which would show the callee's address to a replaced or banned caller. Nor the caller's address in the invite: between two NATs it gains nothing.

**What remains.** In the run with 31 failures, 12 had an end without UDP and a public one. The checker takes that pair for direct, but the product relays it, which takes 1.6 s. Another had a
caller whose TCP handshake delayed a busy reply. Most others are rings and busy replies at 3.0 to 3.5 s: three round trips take 2.4 s, which leaves no time for a second loss or a
dead supernode. They were not traced one by one. A direct path over TCP to a public end would remove the first group.

## The relay-only caller

Its invite arrives at 7d, after a link handshake between two supernodes. The reply, the relay's challenge, the bind and the notice of the ring took until 20d.

| Change | Notice of the ring at, by count |
|---|---|
| A forwarded notice carries the relay's cookie for the forwarder, which becomes the proxy | 16d |
| A forwarded invite allows a second reply, which announces the ring. The invite says that its caller uses proxies, so a relay-only callee need not wait for the first packet | 12d: 4.2 s at 700 ms |

The second reply goes only over a link, so it amplifies nothing. Each route keeps its forwarder for a reply's time, instead of drawing one for each copy, which cost a handshake each.
Wrong guess: subtracting a handshake from every copy's estimate of the dial. Later copies wait for none, so the callee thought itself too late, and never rang.

Such a call still fails above about 740 ms, by count, and rings after the 3 s that the checker allows. Signals through the proxy as plain datagrams would save the handshake; that was not built.
