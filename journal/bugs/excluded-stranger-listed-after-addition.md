# An excluded dial was listed once its caller became a contact

**Found by** an outside tester, a model. A stranger's report came after the callee had lifted the policy `contacts` and added it.

**Cause.** The directory judged the dial by the current contacts.

**Fix.** [That of the opposite error](contact-missed-call-lost-after-policy-change.md).

**Test.** `MissedCallTest.LateReportIsJudgedByTheListsAtItsDial`.
