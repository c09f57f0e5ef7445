# An older sign-in displaced the login that `held-session` had backdated

**Found by** a tester, a model, in [the fix](held-session-marker-reports-false-takeover.md) of the same day.

**Cause.** The program adds 30 years to its command's age, so that it yields to any other installation. The directory stored that date, and every pending sign-in was then newer.

**Fix.** Without a login of another installation, the directory subtracts the offset. A flag in the request would be plainer, but needs a second value on the whole path from the program to `SignIn`.

**Test.** `LoginOrderTest.YieldingCommandIsStoredWithItsTrueDate`.
