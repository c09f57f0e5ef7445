# A direct call ended when UDP was blocked

Found by a model, as a tester of [the first fix](udp-blocked-during-call.md). With three supernodes, all four calls
with a blocked caller ended.

**Cause.** Only a handshake chooses a protocol. An established link was reset after 30 s of silence, and a call ends after 20 s.

**Fix.** While a block is suspected, a reservation resets its UDP link, and waits at least 1.5 s.

**Test.** `SmallPoolTest.DirectCallMovesToTcpAlthoughEverySupernodeHasAUdpLink` failed without the fix. The tester's script
holds with 3 and with 10 supernodes: the silences were 1.0 to 3.1 s.

**Cost.** After an outage or a route change, a reservation may repeat a handshake.
