# What a client's start costs in a storm

## Counts

Temporary counters in `cedarline simulate scenarios/cold-start.toml --seed 1`, with 2,500 clients, over the 40 s from the first restart. Each figure is for one start, at all peers together. One run each.

| | 234cfce, from an earlier profile | Before | Early refusals | And remembered signatures | Target |
|---|---|---|---|---|---|
| Link handshakes | 12 | 12.8 | 7.0 | 7.0 | 4 |
| Of those: attach requests; cold standby; reachability | | 11.0; 1.0; 0.7 | 4.4; 1.1; 1.3 | | |
| Verifications | 51 | 173 | 170 | 152 | |
| Datagrams | 237 | 286 | 281 | 281 | |
| Time to callable, p99 of about 25 | | 9.1 s | 4.8 s | 4.8 s | |

CPU time was not measured on real processes. By unit costs (60 µs for a verification, 45 for X25519, 13 for a datagram), a start fell from about 15.3 ms to 13.4. Both targets are missed.

| Verifications that remain | |
|---|---|
| The witnesses' [confirmation of the ticket](../../docs/witnesses.md#a-restarted-device): three at each witness, one for each answer at the supernode, and again at the client | 91 |
| Presence | 43 |
| Links | 13 |

The window holds only about 17 of a start's 31 confirmations, which are spread over a longer time. So the whole cost is higher still.

## Attempts

| Attempt | Own gain | Cost |
|---|---|---|
| Refuse in place of the cookie. 8.9 of the 11 attach handshakes carried only a refusal, 6.6 of them from peers that did not serve | 5.8 handshakes: 1.2 ms by unit costs. A refusal takes one round trip, not two | Referrals and reports of waiting need no account. 10 more hellos, since a retry has no link |
| Remember accepted signatures at supernodes and candidates: certificate roots, tickets and repeated notices | 18 verifications: 1.1 ms | 128 KiB there. Roots are shared less in a large network, so expect less |
| Store "unreachable" across restarts | It was stored already | |
| Resume links symmetrically | Not built. A new process has a new ticket, which the responder must verify. It could save the certificate and two X25519 at three links, 0.45 ms, and only where the supernode has not restarted | Link secrets on disk |

## Distance to the roofline

The roofline is 1.2 ms and 3 handshakes, and the target 4 ms. Links now cost about 1.4 ms. Confirmations alone exceed the target, and presence nearly reaches it. Neither can fall without a change
to a safety protocol: a device key that signs the confirmation itself would save a third at the witnesses, and presence would have to be verified on demand.

## A test that passed by its random stream

`FalseLoadsDemoteNoSupernodeThatIsNeeded` failed with early refusals. It also failed on 2 of 12 other streams without them, and on 3 of 12 with them. False gossip could demote any supernode below its target.
Its own load must now be a surplus too, and all 12 pass.

## Hint updates

`real-morning` had a directory amplification of 2.0, against a bound of 1.5. I had guessed from the code that a restored session takes its empty hint for stale. A trace of 3,000 clients showed that such an update never leaves the device.
It had two other causes, both only where the link comes up after the process:

| Cause | Change |
|---|---|
| The attempts to attach had moved on through the cache when the link came up, while the resume still proposed its first three supernodes. The grant then set a hint without any attachment | The proposal stands in for the hint until the grant, so the client returns to those three |
| After 3 to 6 s without an attachment, the client asked for supernodes, which the grant brings anyway | No such request while the resume's probes are unanswered. In the trace, 631 fell to 2 |

`cedarline simulate scenarios/real-morning.toml`, one run each. The two changes were not measured apart.

| | Before | After |
|---|---|---|
| Amplification | 2.03 | 1.445 |
| Attempts to re-attach | 5,975 | 1,812 |
| Resumes | 6,392 | 6,746 |
| Failed calls, of about 2,790 | 2 | 1 |
| `audio_gap_p99`, which is the worst of about 70 gaps | 1.50 s | 3.02 s, after a relay's failure; not traced |

Of the attempts that began in the 5 s before a link came up, the checker counts only the last, which is now more often the resume. With 3,000 clients the amplification fell from 1.88 to 1.53.
`LateLinkTest` failed before for three of its four delays.

[With 300,000 clients](../results/time-at-full-size.md), those that restarted in the outage seemed to repeat their hint update every 15 to 25 s. By the code and the rate, those were background resumes, which count as attempts to re-attach.
4a052184 has since spread them ten times wider. Password sign-ins that are retried during an outage count too, so that scenario still exceeds 1.5 without any re-attach.
