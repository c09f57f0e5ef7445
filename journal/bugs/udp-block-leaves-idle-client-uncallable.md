# An idle client was uncallable for up to 30 s after its UDP was blocked

**Found by** a model, as a tester: about 10 s as a rule, and 16 to 20 s three times.

**Cause.** Only a handshake chooses a protocol, and an established link was reset only after 30 s of silence. A client with a UDP
link to every cached supernode so never tried TCP until then. That holds for all clients of a pool of three. The tester's three were
eligible peers, which also open links for gossip; their links were not recorded.

**Fix.** The retransmission of an attach request resets its UDP link once no supernode has answered over UDP for 10 s. A new link
tries TCP from that time too.

| Pool of three, seconds from the block until callable | Before | After |
|---|---|---|
| Simulated, the last of 20 clients | 30.4 | 11.1 |
| Real processes, 6 clients | 28.5 to 29.4 | 10.0 to 11.3 |

**Test.** `UdpBlockTest.ClientsAttachOverTcpWithin15Seconds` failed before with three supernodes.

**Cost.** After an outage of 10 to 30 s, a client repeats the handshake with each supernode that it asked, possibly over TCP.

**The first 10 s stay.** The client cannot tell a block from dead or overloaded supernodes, to which every orphan of a storm would
open TCP connections. A [call](udp-blocked-during-call.md) does not wait.
