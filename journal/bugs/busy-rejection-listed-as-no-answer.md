# A rejection as busy was listed as `no_answer`

**Found by** an outside tester, a model. It crossed the caller's `hang_up` in [4 of 37 races](../results/outside-test-phones.md#finds).

**Cause.** The directory kept the reason of a dial's first report.

**Fix.** The callee's report replaces the reason. It applies to log entries with the rules of version 0.4. Reading that code also showed that a block right after a `reject` made the directory refuse the report which voids the caller's. It now takes that report.

**Test.** `MissedCallTest.RejectionAsBusyAfterTheCallersReportIsListedAsBusy`, `InboxServiceTest.RejectionVoidsTheReportOfACallerWhoHasBeenBlockedSince`.
