# Eligible peers form no roster until they are candidates

**Found by** an outside tester, a model. Four supernodes and 60 eligible peers run for 180 s, and form no roster. Without the directory, every call then fails with `directory_unavailable`.

**Cause.** The directory chooses witnesses among candidates and supernodes. `Supernode::update_role` requires a reliability of 0.7 of a candidate, even while no roster can form.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `PeerKnownIssueTest.ExpectedFailureNewEligiblePeersServeAsWitnesses` is expected to fail.
