# A supernode whose UDP becomes blocked is uncallable for 20 to 30 s (open)

**Found by.** A model, as a tester, on the unchanged programs. Other peers are callable again after 10 to 12 s.

**Cause.** It attaches to itself, and its own answers count as proof that UDP works, so its new links try TCP only after 32 timeouts.

**Attempt.** A link whose responder presents the peer's own exchange key confirmed no protocol. That passed the test, and was undone after
these runs on real processes, with three other supernodes and a call every 6.5 s:

| Blocked supernodes | Last failed call starts at, before; after | Shown online again at, before; after |
|---|---|---|
| One (one run before, two after) | 26 s; 7 s | 33 s; 48 to 55 s |
| Three at once (one run before, three after) | 13 to 26 s; up to the last call, at 59 s | 25 to 47 s; 46 to 64 s |

In the run of three that was examined, a blocked supernode had attached to the other two over TCP, where callers, whose UDP works, did not reach it. The later
presence was not traced. Not tried: a supernode whose UDP is blocked could also stop serving.

**Test.** `UdpBlockTest.ExpectedFailureSupernodeAttachesToAnotherOverTcpWithin15Seconds`.
