# A valid token was refused for a claim that is not used

**Found by** an outside tester, a model. A correctly signed token with `"tenant_id": 9223372036854775808` got `invalid_token`, with a message that blamed its signature or header. So did one with `\u0000` or a lone surrogate.

**Cause.** libjwt parses every claim with Jansson, which refuses such values, before it checks the signature. Its sources at v1.10.2 and v1.17.2 have no public function that checks only the signature.

**Fix.** OpenSSL checks the signature, with the key's algorithm, and nothing is parsed before that. The claims were already parsed again with nlohmann's library, which takes large integers and `\u0000`. A lone surrogate becomes U+FFFD, which no user name has.

**Cost.** About 60 lines replace the dependency on libjwt. A token must use the URL alphabet of Base64, as RFC 7515 requires. A number beyond the range of a double is still refused.

**Tests.** `IdentityClaimTest.UnusedClaimMayHave64Bits`, which was an expected failure, and `IdentityTokenTest.IgnoresEveryValueOfAnUnusedClaim`.
