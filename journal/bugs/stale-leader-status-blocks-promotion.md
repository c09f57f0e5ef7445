# A leader whose disk hung claimed leadership for good

**Found by.** A model, as a tester.

**Symptom.** A restarted replica stayed a learner, because it asked only the frozen one for its promotion.

**Cause.** Only the blocked thread expired the status.

**Fix.** The reader expires it: a replica claims no leader unless its supervising thread has checked within 5 s. That
covers every user of `list_active_voters`. A failed promotion moves on to the next voter.

**Test.** `LeaderWhoseSupervisorIsBlockedDoesNotKeepAReplicaFromJoining` failed with both changes reverted. The tester's
script passes.

**Cost.** None.
