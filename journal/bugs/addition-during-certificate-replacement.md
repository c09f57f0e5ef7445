# Replicas that were added during a replacement of the certificates never joined

**Found by.** A model, as a tester, from reading the code; then reproduced.

**Symptom.** After the replacement's second step, `add-replicas` succeeded, but the added replicas reported `no quorum` for the 20 s
of the run.

**Cause.** They got only the first of the two authorities in `authority.crt`, and so trusted no other replica.

**Fix.** The command refuses while that file holds several authorities. Copying both would not suffice: it signs with the old key,
which a replica that has done the third step refuses.

**Test.** `test_certificates_are_replaced_while_the_directory_serves` now tries an addition after the first two steps, and failed
before the fix.

**Cost.** An operator must finish the replacement first.
