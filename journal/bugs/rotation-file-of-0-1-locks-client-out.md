# A client with the `begin` file of a 0.1 rotation was locked out

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** It accepted no signed configuration, and got `unavailable` after the first rotation of the new release.

**Cause.** That file lists the retired ticket key first, and the first was taken for the signing key.

**Fix.** The last ticket key is taken. A first judgement that no safe fix exists assumed that 0.1 also wrote a file
with the retired key last; its source shows that it did not.

**Test.** `test_client_accepts_the_first_signed_configuration` failed before the fix.

**Cost.** None.
