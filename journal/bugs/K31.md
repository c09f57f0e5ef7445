# A call party can aim datagrams at a third party (partly open)

Known from the threat model, which a model wrote. An address that the other end names as its relay, attachment or
direct address receives probes. Probes had a rate limit, but signals had none: a caller that named three new
attachments in each state drew 2,382 datagrams in 15 s, and more with more states.

**Cause.** Each new attachment got a signal at once.

**Fix.** Signals to named addresses that have not answered are limited to 8 a second after a burst of 100, as probes
of relays are. A caller [without a permit](caller-learns-callee-address.md) draws none from the callee.

The first datagram cannot be avoided. Whether an address is a supernode's, or the other end's NAT mapping, shows
only by its answer. A directory's signature on addresses would not cover mappings, and would make relays depend on
the directory.

In full: take two calls in which the other end sends the same bytes, naming address A. In one, A is its NAT's mapping, or a supernode
that this peer has never met. In the other, A is a third party's. Until this peer sends to A, it has seen the same input in both, because
a cone NAT in front of it passes nothing from A before. So it sends to A in both calls or in neither, and in neither means no hole punch.
A supernode's signed observation of the mapping proves nothing, since [any account can run one](K28.md). `--relay-only` is that second choice,
for a callee.

**Test.** `ThirdPartyTest`; `ExpectedFailureReceivesNothing` shows what remains.

**Cost.** None for honest calls.

## Local addresses

The worst targets were those that only this peer can reach: its own machine, its LAN, link-local and multicast addresses. A call now sends nothing to one,
as a direct address, relay or router, unless the peer's replicas or supernodes are in the same scope (`CallContext::may_probe`, `LocalThirdPartyTest`).

Public addresses stay open. The directory could vouch for the other end's IP and for relays, which would leave only other ports of that IP. That was not built: it needs
an address in each session row, and a call could not move to a new network or relay while the directory is down.

A distant call also sends [up to 25 packets of audio](../decisions/ring-latency.md#distant-calls) to the source of an authentic probe before its echo, so an end that can forge its source can aim those too.

## Audio before the echo

One forged probe drew all 25 packets, of any size. They are now limited to three times the bytes that the direct path has delivered, as in QUIC
(`EarlyAnswerTest.OneForgedProbeDrawsAtMostThreeTimesItsSizeInAudio`, which drew 1,700 bytes for 271 before).

| `distant-calls`, one run each | Failed calls of about 990 | Of those, not forced by the links |
|---|---|---|
| 25 packets | 20.8% | 31 |
| Three times the bytes (kept) | 23.4% | **54** |
| None: "Try sending no audio to a direct address before its echo" | 27.8%, above the scenario's 25% | 99 |

The last was reverted. It would not close this entry either, since the probes and signals remain.
