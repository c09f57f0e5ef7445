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

## Hint updates (open)

`real-morning` has a directory amplification of 2.0, against a bound of 1.5: nearly every restart also updates its location hint. `redial-morning` had 2.03 before cold standbys, and `sharp-storm`, whose links come up at once, has 1.18.
From reading the code, not from a trace: a restored session starts with an empty hint. If it attaches before its resume is granted, `DirectoryFallback` takes the hint for stale after 150 ms. Storing the hint with the
session would avoid that where one of its supernodes is still attached.
