# Surviving the loss of the whole pool

## Problem

`total-pool-loss` kills every supernode within a second. Its bound of 0.5% over 120 s allows the calls of 0.6 s to fail. A trace at 5,000 clients showed where the time went:

| After the first death | |
|---|---|
| 1.0 s | The last supernode dies |
| 1.6 s | Half of the replacements serve |
| 2.6 s | Half of the clients are attached; the last hundredth after 6.7 s |
| 0.7 s later | A client rings: a hint's update, a lookup, an invite and a permit |

I expected late rings to be the failures. With the first fix, 15 of 19 were calls that had rung in time through a relay, and were answered before the ends had found another.
Half of all calls need a relay, and the answer allows 1 s. So attachments alone could not meet the bound.

## Options

| Option | Verdict |
|---|---|
| A candidate as the last of the three attachments | Not built. It would run the call router and the relay, so the bug that kills the pool would kill it too. The hint would have to name it: by arithmetic, half of all clients would update theirs in a storm, which breaks the bound on amplification |
| Faster pings at every client | Not built. Pings are already 57% of idle datagrams |
| A dormant registration at a candidate, which pings fast for all its clients | Chosen: the [cold standby](../../docs/overlay.md#the-cold-standby) |

Every qualified candidate could have been a cold standby, but then all would promote. So a candidate now draws in advance whether it would replace the pool, and only those take clients.

## Each change

`total-pool-loss` with 5,000 clients, 20 s, 24 calls a user-hour of 6 s, and 15% probed: about 520 calls. In this form 16 failures equal the scenario's bound. One run each, of seeds 1 and 2. Each row adds to those above it.

| Change | Failed calls | Orphans, p99 |
|---|---|---|
| Before | 35 | 6.9 s |
| Cold standbys, chosen from the cache. Attempts at dead supernodes give way to new referrals | 19; 25 with another random stream | 4.5; 5.9 s |
| A supernode names the cold standby: 87% of the clients are activated, not 49%. The first candidate is asked at once; it had waited a timeout | 16, 18 | 3.4, 5.1 s |
| An unanswered ping always draws a keepalive. With the rate of probes used up, the death of the last attachment had gone unnoticed for 4 s | Seed 2: 16 | 4.3 s |
| The activation precedes the promotion, and a hint may be updated twice in a row | Seed 2: 16 | 3.8 s |
| (Slower heartbeats while a call rings, made for another purpose; early refusals) | Seed 1: 21 | 3.5 s |
| A call names the cold standby as its first spare | 24, 14 | 3.5, 4.0 s |
| A ringing call searches at the activation | **8, 13** | 3.3, 4.05 s |

The spare gained nothing by itself: a ringing call noticed its dead relay only at the answer. The search was not tried without the spare.

**Wrong guess.** A client's renewal at first counted as proof that the candidate's own network works. `OutageOfItsOwnNetworkPromotesNoCandidate` showed that it arrives over an old link
even if nothing leaves. The acknowledgement of the activation is now the proof.

**Cost.** By calculation, a renewal adds 0.05 kbit/s to an idle client, a NAT mapping or TCP connection, and one handshake to a start. A cold standby sends about 10 pings a second, 3 kbit/s.

**Roofline.** No end can know of the loss sooner than one silent round trip, and a new relay then takes two more: about 0.45 s on these links, which fits the answer's 1 s. So no call need fail.
Ours takes 0.6 s to detect and about 0.4 s to meet. What fails has mostly a callee without a live cold standby, or on a slow link or TCP.

## Without the directory

A caller then finds a stranger only in the presence index, which died with the pool, and the ring needs witnesses. `pool-loss-without-quorum` in the same short form, of 25 s and about 480 calls, on seeds 1 and 2:

| Variant | Failed calls | Attached to found in the index, median | Kept |
|---|---|---|---|
| Before | Seed 1: 109 | | |
| Cold standbys alone | 45, 59 | | Yes |
| Replacements gossip with all cached candidates, and the index pings 16 of them each 250 ms. Views are complete after 2.5 s, not 4.5 | 40, 67 | | Yes |
| A client publishes at once if its record names none of its attachments | 63, 60 | 1.0, 0.8 s | Yes |
| The index sends at its highest rate | 43, 62 | 0.8, 0.9 s | No |
| That, without the faster gossip | 40, 96 | 1.1, 1.1 s | |
| That, without the early record | 42, 36 | 1.35, 1.3 s | |
| That, with 1% probed instead of 15% | 35, 31 | | |
| Instead, a callee asks no second supernode for a permit for 1.5 s | 64, 56 | | No |

Only the first row's gain exceeds the noise in failed calls. The two other kept changes shorten their own step, by 0.2 and 0.5 s. The rejected ones are in the commit "Try two ways to ring sooner in a new pool without the directory".

What remains is overload. The probes ring 450 callees in 2 s, each ring asks 31 witnesses, and about 20 replacements carry it all. Their schedulers dropped 38,000 to 64,000 datagrams of call setup, most
at the three with under 3.1 Mbit/s on seed 2. From the index's answer to the ring then took 1.2 s at the median and 3 to 5 s at p90. Asking fewer supernodes saved 15 to 40% of the rounds, and no call.

Even without that load, a callee is attached after 1.8 s, found 0.5 s later, and rings after another 0.9 s. The calls of about a second so fail, and the bound allows 1.5 s, of which devices without their state used 0.7 in an earlier run.
Meeting it with a margin needs locations that survive the pool, such as an index among the cold standbys. That was not built.

## Results

`cedarline simulate FILE --seed N --media-sample 0.1`, whole. Seeds from 101 on were not used for any change. 0a53627b also has witnesses and other work that 234cfce lacks. Bold figures miss their bound.

| Scenario | Version | Failed calls, seeds 101 to 103 | Orphans, p99 | Dropped |
|---|---|---|---|---|
| `total-pool-loss` | 234cfce | **2.86, 2.60, 2.59%** | **10.2, 10.6, 11.1 s** | 0 |
| | 0a53627b | **0.502**, 0.42, **0.56%** | 3.9, 3.5, 3.9 s | 0 |
| `pool-loss-without-quorum` | 234cfce | **14.1, 12.5, 13.8%** | 42, 45, 42 s | **18, 24, 24** |
| | Before cold standbys, [from earlier runs](calls-without-directory.md#runs) | **1.9**, 0.78, **2.1%** | | 0 |
| | 0a53627b | **1.05**, 0.86, **1.05%** | 6.8, 6.3, 6.6 s | 0 |

In `total-pool-loss` an idle client sent 1.11 to 1.18 kbit/s, against 1.07 to 1.09, and a supernode 380 to 418 kbit/s of control traffic, against 282 to 300. The second rise was not traced.

Three quarters of the remaining failures are late audio. In about a third of those the callee had rung during the second of the deaths, and the caller heard of the ring only after the recovery. It so had most likely never learned
the callee's spares. Naming the cold standby in the reply to the invite is the next thing to try.

Other scenarios at 0a53627b, one run each:

| Scenario | Seed | Verdict | Failed calls | Callable, p99 | Orphans, p99 | Audio gap, p99 |
|---|---|---|---|---|---|---|
| `broken-release` | 101 | pass | 1 of 3,832 | 3.81 s | 1.87 s | 0.527 s |
| `sharp-storm` | 2 | pass | 0 of 1,705 | 0.983 s | 1.13 s | 0.678 s |
| `redial-morning` | 101 | pass | 9 of 9,732 | 5.22 s | 1.82 s | 0.75 s |
| `flaky-pool`, 5,000 clients | 1 | pass | 0 of 353 | 1.18 s | 0.763 s |  |
| `cascade`, 10,000 clients | 1 | pass | 0 of 307 | 1.09 s | 3.48 s | 0.263 s |

`broken-release` had been fixed by [audits](supernode-standing.md). Before cold standbys, `redial-morning` with 10,000 clients failed 6 of 4,993 calls on seed 1, and was normal as soon as its surge ended.
