# A call to a trunk failed at its second challenge

**Found by** an outside tester, a model. A proxy's 407 was followed by the server's 401, or by one with `stale`.

**Cause.** The dialog answered one challenge for each request, and kept none.

**Fix.** `DigestClient` keeps a request's challenges, and repeats it after a new realm or a stale nonce, at most four times.

**Test.** `test_trunk_may_challenge_repeatedly_and_dial_numbers_with_parameters`.
