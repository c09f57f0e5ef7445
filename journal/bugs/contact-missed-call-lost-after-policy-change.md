# A contact's missed call was dropped after a change of the policy

**Found by** an outside tester, a model. A contact's report came late. Meanwhile the callee had set the policy to `anyone` and removed the contact, and the call was never listed.

**Cause.** The inbox remembered only when an exclusion had ended. It took the current contacts for those of that time, and assumed that the exclusion had always held before. So it also dropped a call that preceded a short block, and [listed an excluded one](excluded-stranger-listed-after-addition.md).

**Fix.** The inbox keeps the last 200 changes each of the policy, the blocks and the contacts, and a report is judged by the lists at its dial. A caller who is excluded now is still refused. It applies to log entries with the rules of version 0.4.
A copy of the contacts at each change of the policy was rejected: it has up to 5,000 entries, in a value that every report rewrites.

**Cost.** A block writes the inbox, and so does a change of the contacts once the account has used the policy `contacts`. The history takes up to 11 kB.

**Test.** `MissedCallTest.LateReportIsJudgedByTheListsAtItsDial`.
