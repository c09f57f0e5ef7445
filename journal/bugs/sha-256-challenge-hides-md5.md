# Every call failed to a trunk that offered SHA-256 beside MD5

**Found by** an outside tester, a model. The repeated INVITE had no credentials.

**Cause.** Sofia refuses a whole list of challenges for one unknown algorithm.

**Fix.** `DigestClient` passes each challenge alone.

**Test.** `test_trunk_may_challenge_repeatedly_and_dial_numbers_with_parameters`.
