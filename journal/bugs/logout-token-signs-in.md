# A logout token could sign in

**Found by** an outside tester, a model, who loaded libjwt 1.17.2 into the unchanged programs. Tokens of the types `logout+jwt`, `secevent+jwt` and `at+jwt` signed in.

**Cause.** Only libjwt checked `typ`. Its `jwt_verify_head` does so at v1.10.2, and not at v1.17.2. OpenID also allows a logout token with the type `JWT` or none, which every version accepted.

**Fix.** The directory checks `typ` itself, and [no longer uses libjwt](token-with-64-bit-claim-is-refused.md). It refuses a token whose `events` has OpenID's logout event.

**Test.** `IdentityTokenTest.RefusesATokenForAnotherPurpose`. It was not run with either version of libjwt.
