# A caller that was killed during its dial left no missed call

**Found by** reading. It was a known issue of version 0.3.

**Cause.** The report was stored when the dial ended.

**Fix.** A dial stores an open report once it is 3 s old. Its ring or its end replaces or withdraws that, and a restart sends it. [The rule](../decisions/missed-call-rule.md) has the options and the cost.

**Test.** `MissedCallTest.DialOfACallerThatIsKilledDuringItIsListed`, `SlowDialThatRingsLeavesNoStoredReport`.
