# The crash of an added replica stopped a directory that grew from 1 to 3

**Found by.** A model, as a tester.

**Symptom.** With the first added replica down and the second not yet joined, no write succeeded.

**Cause.** The first was promoted at once, and two voters need each other.

**Fix.** It asks for admission only once another added replica answers and has a store that can follow the log.

**Not fixed.** Between the two promotions there are still two voters, [as in a
removal](leaving-replica-crash-stops-directory.md).

**Test.** `CrashOfTheFirstAddedReplicaStopsNoWrite` failed with the condition reverted. The tester's script passes.

**Cost.** The first added replica serves only after the second has started.
