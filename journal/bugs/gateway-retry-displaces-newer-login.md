# The SIP gateway's retry displaced its user's newer login

**Found by** an outside tester, a model: a phone registered during an outage, and took the session from a laptop that had signed in 8 s later.

**Cause.** The gateway repeated `sign_in` every few seconds, and each command had a new date.

**Fix.** [`AutomaticSignIn`](../decisions/login-intervals.md#programs-that-sign-in-by-themselves) keeps the first date until a grant or a takeover.

**Tests.** `test_gateway_that_repeats_its_sign_in_keeps_its_date`, `LoginOrderTest.RepeatedBackdatedCommandsDisplaceNoLaterLogin`.
