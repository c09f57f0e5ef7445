# An unattended peer that had waited for the directory displaced a newer login

**Found by** an outside tester, a model, with a peer whose link was down at its start.

**Cause.** It repeated `create_account` until the directory answered, and only then gave `sign_in`.

**Fix.** [`AutomaticSignIn`](../decisions/login-intervals.md#programs-that-sign-in-by-themselves) dates the login at the moment when the peer found itself without a session.

**Test.** `test_unattended_peer_that_waits_for_the_directory_keeps_its_date`.
