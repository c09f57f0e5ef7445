# The SIP gateway

## Problem

No existing phone or PBX could reach a Cedarline user.

## The stack

| Option | Verdict |
|---|---|
| libre | Not built. Debian 12 has 1.1 and Debian 13 has 2.0 |
| Sofia-SIP's user agent (`nua`) | Not built. It creates a transaction before the application sees a request, so a flood without credentials would hold memory for 32 s each |
| **Sofia-SIP's transaction layer (`nta`)** | Chosen. Both releases have the same version. Its stateless callback lets the gateway authenticate first. The cost is `dialog.cpp` |

That version is a snapshot of 2011 with security patches, so I read the paths that untrusted input takes:

| Finding | Response |
|---|---|
| `nta` answers a malformed request by itself, at the `maddr`, `received` or host of its Via. `tport_resolve` calls a blocking `getaddrinfo` on that, so one datagram can stall all signalling. I also expected an abort from a long IPv6 reference, but that is validated first | The Via parser is wrapped, and accepts only IP addresses there. A hook after the whole message would miss truncated ones |
| `sdp_parse` does not return from `m=audio 9 X a "b`, and allocates meanwhile | `sdp.cpp` parses the five kinds of line that the gateway needs |
| An ACK without the INVITE's branch searches for the INVITE, and asserts that it is found | The branch is passed |
| A dialog also matches a request without the local tag | The gateway refuses that |

A throwaway script sent mutated requests and responses, with and without credentials, to a gateway whose own code had ASan and UBSan, in an empty network
namespace. It found no crash or stall.

The gateway uses Sofia's digest functions, with its own nonces: they are bound to the source address, so only a sender who receives responses can use up that address's limit of failures.

TCP and TLS were left out. A limit on connections would have to be built around the stack, and TLS without SRTP would protect no audio.

## Accounts

A peer has one call at a time, and the protocol has no caller id apart from the account. So each concurrent call needs an account, and a trunk has lines.

| Option | Verdict |
|---|---|
| One `Client` for each account | Chosen. It needs no second driver of `Peer`. It costs five threads and 0.5 MB for each |
| Many `Peer` objects on a few loops, as in the swarm | Not built. It would save most of the wake-ups below |

After a takeover, a phone's next registration must not sign in, or the two devices would displace each other every two minutes. A new Call-ID does not show a user's
intent either, since a phone may choose one for a retry. So the takeover is stored, and dialling the account's own name clears it.

## Busy

Cedarline reports `busy` only before the ring, and the gateway must ring before it can ask the phone. So a phone's 486 was a plain `reject`, and left no missed call.
`reject` now takes the cause `busy`. A new end reason would be clearer, but version 0.2 lists the reasons, so `call_ended` keeps `rejected` and adds `cause`. The C++ types
have no field of their own for it: the command uses `presence`, and the event `error`.

## Audio

Forwarding a phone's Opus unchanged would be cheapest. It was rejected because variable sizes reveal speech to a relay, and the low rate needs an encoder anyway.

A call with G.711 first took 3.8% of a core. The encoder alone, on 20 s of espeak-ng speech at 24 kbit/s, on a busy Xeon, one run each:

| Share of one core | 8 kHz | 48 kHz |
|---|---|---|
| Speech mode, complexity 9 (the default) | 2.65% | 5.69% |
| Speech mode, complexity 5 | 1.46% | 2.50% |
| Speech mode, complexity 1 | 0.61% | **1.31%** |
| Transform mode, complexity 1 | **0.18%** | 0.25% |

At 8 kHz the transform mode also kept the waveform better (17 dB against 11 dB), and at 48 kHz worse (7 against 9). No perceptual measure or listener was available.
With the bold settings, a G.711 call took 0.95% on that machine (50 calls, against 10 before).

In a profile of that run Opus had 35% and the kernel 33%. Half of the time is in the clients' threads, each of which wakes for every frame.
On three cores for everything, 200 calls saturated the machine: each took 0.6%, every call completed, and 26% of the packets had no audio.
The manual's figures come from an idle machine, where more wake-ups find a sleeping core.

RTP is read on the 20 ms timer that sends, not on arrival. That saves a wake-up for each packet and bounds the work that a sender can cause, for a mean of 10 ms of delay.

**A wrong guess.** RTP was first accepted only from the address of the signalling. baresip then had no audio on loopback, where its wildcard socket sends from 127.0.0.1.
A gateway on a loopback address accepts that source too.
