# Which RTP stream is a SIP call's other end

**Problem.** The gateway latched the first source port on the phone's host, for both directions, and moved only to the SDP's exact port. Outside testers (models) showed five failures:

| Failure | The latch was |
|---|---|
| [An old phone takes the next call](../bugs/old-sip-phone-takes-next-call.md) | Taken by the wrong sender |
| [A re-INVITE's new port gets nothing](../bugs/reinvite-latches-old-rtp-port.md) | Taken again by the old stream's last packets |
| [A new NAT port](../bugs/sip-nat-rebinding-silences-call.md) or [a long hold](../bugs/nat-phone-silent-after-hold.md) silences the call | Never moved |
| [An asymmetric trunk hears nothing](../bugs/rtp-ignores-port-of-sdp.md) | Used without a NAT |

The first wants a stricter latch, and the others a looser one. Plain RTP has no proof of its sender. Behind a NAT, the only secret is the gateway's port.

| Option | Verdict |
|---|---|
| Only the SDP's port | Breaks every phone behind a NAT that rewrites ports |
| Move to any source once the latched one is silent | Repairs the NAT cases, and gives every muted call to any sender on that host |
| Refuse the source ports and SSRCs of a port's earlier calls | Misses a phone that was muted from its first second, and silences one that reuses its port |
| Never use the port of an unconfirmed end again | Each kill loses up to `calls_max` ports for good |
| **Quarantine such ports, oldest first, and select by stream** | Chosen |

**The quarantine** keeps the secret: a phone that may still believe in its call knows a port that no other call gets. Reuse used to take about 256 calls. It now takes as many later *unconfirmed ends* as `rtp_ports` has
ports beyond the spare and busy ones: over 1,500 by default. Entries never expire, because the order alone bounds the harm.

**`RtpSourceSelector`** covers reuse, which a small `rtp_ports` forces. A stream is an SSRC with either its address or the next 3,000 sequence numbers. That one test excludes the earlier call's stream, and follows the call's own to a new port.
The SSRC alone would not do, because some phones use a constant one. A phone whose SDP has its host's IP may have that from STUN, with a wrong port, or may be asymmetric. It gets RTP on both ports, so neither kind loses audio.

**What remains.** A quarantined port is reused, its old phone has sent nothing in its own call or since, and it sends between the new call's SDP and the new phone's first packet. Nothing then tells the two apart.
The file is not synchronized, so a power loss can forget the last 30 s of calls.

**Cost.** `@rtp-port` gains 24 bytes for each port; the flags of version 0.3 count as the oldest entries. A call writes it about four times. A trunk that states its public IP behind a NAT needs its RTP ports forwarded.
After a re-INVITE with a new address, [an old stream that continues alone](../bugs/new-sdp-address-of-same-socket-silences-call.md) for 0.5 s has the call until a new one starts.
