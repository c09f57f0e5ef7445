# Missed calls were dropped after a replica's wall clock was set back

**Found by** an outside tester, a model. The callee changed its call policy while the replicas' clock was an hour fast. After the correction, its strangers' calls were not listed for that hour.

**Cause.** A dial's date was compared with the change's, which lay in the future. The date of a name's new owner had the same effect.

**Fix.** A change that is dated over 2 s after the report itself has a wrong date, and counts as earlier than a dial of the last two minutes. It applies to log entries with the rules of version 0.4.
The log clock was considered, and not used: it loses an unknown time at each era, and the stored changes of version 0.3 have none.

**What remains.** While the wrong date lies ahead, a report that is over two minutes late is still dropped, because listing it could show an excluded caller. So is a call that ends just as the clock reaches that date.

**Test.** `MissedCallTest.ChangesUnderAFastWallClockHideNoCallAfterItsCorrection`. `ExpectedFailureLateReportIsListedAfterTheWallClockIsSetBack` shows what remains.
