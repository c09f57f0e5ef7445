# After a password change, a third of a device's dials failed during an outage

**Found by** an outside tester, a model, on real processes of version 0.3.

The replacement was still due when the directory stopped. 4 of 17 dials then failed after 4.5 s with `unavailable`.

**Cause.** A dial waited for the whole open attempt of the replacement, which a silent directory never answers.

**Fix.** A dial waits only for the first 2 s of an attempt, as a ring does. If the replacement has committed, its notice has ended the session by then, and the dial waits for the grant.

**Cost.** Such a dial starts up to 2 s late.

**Test.** `DelayedReplacementTest.EveryDialRings` failed before.
