# A callee whose attachment had fallen back to TCP punched no hole

**Found by** CI. In `test_paths_through_the_emulator`, one of 112 calls between cone or public hosts stayed relayed, after unrelated changes had moved the random stream. Six other seeds showed none, before or after those changes.

**Cause.** The callee had attached during its supernode's first seconds, and that link used TCP although UDP worked. I did not trace why. The invite and the first relay then use TCP too, and only UDP shows an end its public address.
So the callee advertised none, the caller sent no probe, and its NAT stayed closed.

**Fix.** An end that prefers UDP and lacks its address sends one packet to its first relay over UDP. The relay's challenge names the address, and the path stays on TCP.

**Considered.** Moving the link back to UDP needs a handshake, and a rule for supernodes that accept only TCP.

**Cost.** Two datagrams in such a call. If one is lost, the call stays relayed as before.

**Test.** `CalleeWhoseAttachmentsFellBackToTcpPunchesAHoleAtTheRing` failed before. The same simulated call is now direct.
