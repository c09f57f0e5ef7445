# Missed calls were dropped after a replica's wall clock was set back

**Found by** an outside tester, a model. The callee changed its call policy while the replicas' clock was an hour fast. After the correction, its strangers' calls were not listed for that hour.

**Cause.** A dial's date was compared with the change's, which lay in the future. The date of a name's new owner had the same effect.

**Fix.** A change that is dated over 2 s after the report itself has a wrong date, and counts as earlier than a dial of the last two minutes. It applies to log entries with the rules of version 0.4.

That still dropped a report that was over two minutes late. So each list change now also stores its date on the log clock, which decides within one era. It takes up to 13 bytes more.

**Tests.** `MissedCallTest.ChangesUnderAFastWallClockHideNoCallAfterItsCorrection`, and `CorrectedClockTest.LateReportIsListedAfterTheWallClockIsSetBack`, which was the expected failure.

## What remains

After a reboot of all replica hosts, an unknown time is missing from the log clock. With a wrong wall clock too, a dial before the change and one after it give the same report and the same store, for downtimes that differ.
The report is dropped, because listing it could show an excluded caller: `ExpectedFailureLateReportIsListedAfterARebootOfAllHostsToo`.

The date of a name's new owner, and a change that version 0.3 stored, have only the wall clock. The first could have a log date too; that was not built.
