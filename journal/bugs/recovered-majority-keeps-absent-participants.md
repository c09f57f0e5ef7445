# After recover, a majority kept waiting for the excluded replicas

**Found by.** A model, as a tester.

**Symptom.** Two of five replicas were recovered, and a third joined. After their next restart, the three waited for the
other two.

**Cause.** Participants leave only while at most one voter is missing. The placeholder was added only when voters were
removed, not when they grew from a minority.

**Fix.** It is also added once a majority votes and two voters are missing.

**Test.** `VotersThatGrewFromAForcedMinorityGetThePlaceholder` failed with the rule reverted. The tester's test on real
processes fails at ff51f76, and passes.

**Cost.** None.
