# `held-session` reported a takeover that never happened

**Found by** a tester, a model, in [the fix](gateway-kill-forgets-takeover.md) of the same day: after a `sign_out` by another program on the state directory, or a deletion of `session`, which two error messages advise.

**Cause.** I took a marker without a session for proof of a takeover. It only shows that the program has not seen the session end.

**Fix.** The program asks the directory, by a login that displaces only one of its own state directory. A record of the takeover that the peer writes before the erasure would also work, but fails on a full disk.

**Test.** `test_session_that_has_ended_without_a_takeover_is_replaced`.
