# A deleted account's device kept its queued missed-call reports

**Found by** a model that read the code, and reproduced by an outside tester, also a model. `missed-calls` held both users' ids and the time of the dial, for good.

**Cause.** Only a successful `delete_account` on that device erased the reports. Any other device cannot tell a deletion from a takeover, after which it must keep them.

**Fix.** A device that holds reports of a former user asks the directory whether that account has been deleted since. [Record scopes](../decisions/record-scopes.md) has the options and the cost.

**Tests.** `RecordScopeTest.Deletion*` and `TakeoverLeavesOnlyTheReportsUntilTheAccountIsDeleted` search every record for the user. `ReportsOfTheNamesLaterAccountAreKept` guards the other side.
