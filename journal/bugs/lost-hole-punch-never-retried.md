# A call stayed relayed after a brief loss at the ring

Found by a model, as a tester. The packets between two public ends were lost for the first 2 s, and the call never
became direct.

**Cause.** A direct path that had never delivered was probed only during the punch, which lasts under a second.

**Fix.** Both ends probe again 4, 8, 16 s and so on after the punch began, while the call carries audio. Without that
condition, every schedule that was tried exceeded the datagram budget of a muted call.

**Test.** `MediaTest.PunchThatWasLostIsRepeated`.

**Cost.** Ten datagrams in the first hour from each end of a call that cannot become direct.
