# When UDP was blocked during a call, the audio stopped for 9 s

Found by a model, as a tester's lead.

**Cause.** For 10 s after any supernode's answer over UDP, links try TCP only after 32 timeouts. A direct call has no
spare relays, so it needed such a link to reserve one.

**Fix.** After 1 s without any path, a call withdraws that confirmation. The next answer over UDP restores it.

**Test.** `UdpOutageTest.CallMovesToTcpWhenUdpIsBlocked`: the direct call was silent for 9.9 s without the fix, and is
for less than 3 s with it. The fix was [incomplete](udp-block-ends-direct-call.md).

**Cost.** An end in a call may open TCP connections to dead supernodes. An end with a [backlog](K37.md) waited
3 s, which was [too long](udp-block-after-delay-spike.md).
