# A delayed batch could set the log clock back, and let an older login win

A model, as a tester, suspected it from the code. It was reproduced on the clock and the dating rule alone, not on real processes.

**Cause.** A new era began at the time in its first batch. If that batch was delayed past a login, and its proposer had stopped, the others' clocks
fell behind the login's date. More than 10 s behind, [the date counts as forged](K4.md) and is ignored.

**Fix.** An era begins no earlier than the latest applied batch.

**Test.** `LogClockTest.DelayedBatchThatStartsAnEraLetsNoOlderLoginWin` failed before.

**Cost.** None.
