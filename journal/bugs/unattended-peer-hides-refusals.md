# An unattended peer without a session printed nothing while it was refused

**Found by** a tester, a model: below the minimum version, behind a refusing proxy, and during an outage.

**Cause.** It runs `create_account` first, whose refusals raise no event, and `establish_session` dropped each that was not final.

**Fix.** The peer prints them as `sign_in_refused`. Signing in first would have printed `unknown_user` at the first start of every new supernode.

**Test.** `test_unattended_peer_that_waits_for_the_directory_keeps_its_date` waits for that event.
