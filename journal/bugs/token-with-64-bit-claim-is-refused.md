# A valid token is refused for a claim that is not used

**Found by** an outside tester, a model. A correctly signed token with `"tenant_id": 9223372036854775808` gets `invalid_token`, with a message that blames its signature or header.

**Cause.** libjwt parses every claim with Jansson, which refuses such values. `verify_signature` takes each failure of `jwt_decode` for a wrong signature.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `IdentityClaimTest.ExpectedFailureUnusedClaimMayHave64Bits` is expected to fail.
