# Every call failed to a trunk that offered `auth-int`

**Found by** an outside tester, a model. The trunk refused the digest.

**Cause.** Sofia selects `auth-int`, and was given no body to hash.

**Fix.** `DigestClient` passes the SDP.

**Test.** `test_trunk_may_challenge_repeatedly_and_dial_numbers_with_parameters`.
