# One link layer for all overlay traffic

## Problem

Attachment, gossip, the presence index, relay reservations and the directory tunnel all need the same
things: authentication of the sender's session, address validation, retransmission, TCP fallback and
survival of a NAT rebinding. Written once for each protocol, they would be five sets of security bugs.

## Options

The costs below are estimates from the measured primitives (X25519 68 µs, Ed25519 verification
102 µs, signing 35 µs). Only the chosen option was built.

| Option | First message arrives | Responder's cost | Why not |
|---|---|---|---|
| DTLS or QUIC from a library | 1.5 round trips, 2.5 with a cookie | 2 exchanges, 1 signature, 2 verifications: about 375 µs | The libraries own their random source and cost kilobytes for each connection. The simulator needs determinism and 24M links. |
| Noise IK with supernode keys in every address list | 0.5 round trips | 4 exchanges, 1 key generation, 1 verification: about 440 µs | A supernode reference grows from 6 to 38 bytes in records, hints and the log. The first message is replayable and comes from an unvalidated address. |
| Cookie and key in one stateless reply, then one exchange (chosen) | 1.5 round trips | 1 exchange, 1 verification: about 170 µs | |

The observation that made the cheap option possible: nothing trusts a supernode, so authenticating
one buys nothing. An attacker on the path can do only what a stranger's supernode can do anyway.

Keys are drawn at each process start and certified by the ticket of that start. That gives forward
secrecy at the granularity of a process without a second exchange, and a copied state directory holds
no link or call key.

## Details that mattered

- A replayed `open` must not create a second link with the same keys, which would reuse nonces. The
  cookie lives at most 30 s and an idle link at least 90 s; a `static_assert` ties them.
- A path challenge must be no larger than the packet that drew it. The smallest request frame has
  7 bytes, so the token has 48 bits, and one wrong guess ends the challenge.
- A deferred response (an index lookup) would inflate the round-trip estimate. The responder zeroes
  the echoed attempt number unless it answers from within the handler.
- Merkle nodes in tickets are 16 bytes. A client chooses its leaf (its keys), so plain 128-bit nodes
  would fall to a 2^64 collision search. The salt is drawn after the leaves are fixed, which turns
  that into a second-preimage search. The largest ticket has 258 bytes instead of 338.

## Wrong guess

The plan was for a caller to open links to the callee's three supernodes. That is a round trip more
and about 510 µs of supernode CPU for each call, so invites travel outside links, authenticated end to
end.

## The TCP fallback was an amplifier

At first the third `hello`, and any invite unanswered for 800 ms, also went over TCP. In a cold start
almost every address is silent, so clients whose UDP worked opened a connection to each. The fallback
now waits while any responder has answered over UDP in the last 10 s. One `storm` run each of
`cold-start` with 10,000 clients, seed 3:

| | TCP connections in the worst 16 s | `time_to_callable_p95` | Peak CPU of all peers |
|---|---|---|---|
| Always fall back | 221,000 | 13.1 s | 7.9 cores |
| Not while UDP works | 35,000 | 10.8 s | 7.9 cores |

The second build also had a change to promotion, so the shorter time is not this change's alone. The
guess that the connections caused the CPU peak was wrong.
