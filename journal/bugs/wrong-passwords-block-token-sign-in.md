# Wrong passwords blocked token sign-ins

**Found by** an outside tester, a model: ten wrong passwords from the same address, even for an account without a password.

**Cause.** A token sign-in ends like a password sign-in, with a verifier that the device has registered. The limit on guesses came before any look at it.

**Fix.** A sign-in that the limit would refuse passes if it proves that device's token verifier. That comparison reveals nothing of the password. It costs a store read for each limited guess, as its challenge does.

**Test.** `TokenTest.WrongPasswordsDelayOnlyPasswordSignIns`.
