# A test of snapshot transfers failed on slow machines

**Found by.** A loop of the whole suite on a loaded machine, after CI had failed one test without naming it. Whether it was this one is unknown.

**Symptom.** `test_voter_verifies_the_database_that_the_leader_sends` waited in vain for the leader's database.

**Cause.** The test pauses a follower's etcd until it lags by 8,000 entries. After about 8.3 s, the scrub resumes that process. The test paused it
again, but kept its count, although the follower had meanwhile received 3,530 entries. The leader so still had the rest in its log. An idle machine
writes the 8,000 entries before the scrub. The product was not at fault.

**Fix.** The test restarts its count whenever it finds the follower running. Its limits, load and assertions are unchanged.

**Test.** With 700 sign-ins a second and 0.5 s between the resumption and the next pause, both variants of the old test failed, and both of the new one passed.

**Cost.** 8 s more on a slow machine.
