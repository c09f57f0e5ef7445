# CI once failed three tests whose names were not recorded (not identified)

**Found by.** CI, on work that is not part of this history.

**Symptom.** 3 of 1,546 tests failed.

**Cause.** Unknown. Since then, four tests have failed by chance, and the cause of each was found.

**Fix.** [The load generator](bug-K23.md) asked a dead replica for each page. `test_rotation_of_0_1.py` used another
test's subnet. `LoopDisk` got back a file system that another test's mount namespace had kept alive. On a simulated busy
machine, a dial started the ring of a probe that was due, before the harness could reject it.

**Test.** Those four tests. Ten consecutive runs of `make test` have not been made.

**Cost.** None.
