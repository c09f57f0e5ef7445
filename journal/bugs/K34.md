# CI once failed three tests whose names were not recorded (not identified)

**Found by.** CI, on work that is not part of this history.

**Symptom.** 3 of 1,546 tests failed.

**Cause.** Unknown. Since then, four tests have failed by chance, and the cause of each was found.

**Fix.** [The load generator](K23.md) asked a dead replica for each page. `test_rotation_of_0_1.py` used another
test's subnet. `LoopDisk` got back a file system that another test's mount namespace had kept alive. On a simulated busy
machine, a dial started the ring of a probe that was due, before the harness could reject it.

CI later failed one more test without naming it, and `tools/count_tests.py` now names the failures at the end of the log. Loops of the suite then showed
these causes. Whether any was that of CI is unknown.

- In the product: a [crash at exit](command-crashes-at-exit.md), a [replayed digest](removed-store-disputes-forever.md), a
  [late publication](readmitted-client-publishes-late.md) and a [hang of `simulate`](supernode-serves-without-address.md).
- In tests: races with [the scrub](lag-test-races-with-scrub.md) and with [a line of output](output-test-stops-terminal-within-line.md).
- Not fixed: a test that runs a real storm fails if the machine stalls for about 0.5 s, because replies then miss their 5 s ([K22](K22.md)). Two did, at
  load averages of 52 and 109 on 32 cores.

**Test.** Those tests. Ten consecutive runs of `make test` have not been made.

**Cost.** None.
