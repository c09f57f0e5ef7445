# Eligible peers form no roster until they are candidates

**Found by** an outside tester, a model. Four supernodes and 60 eligible peers run for 180 s, and form no roster. Without the directory, every call then fails with `directory_unavailable`.

**Cause.** The directory chooses witnesses among candidates and supernodes. `Supernode::update_role` requires a reliability of 0.7 of a candidate, even while no roster can form.

**Fix.** Not fixed, and none has been built. Lowering the threshold would put peers with sessions of minutes on a roster, and [17 that leave together](../decisions/short-leases.md#what-remains) block its users' password sign-ins for 3.6 h.
That trades a promise for a target. Such a roster would need a lease of minutes, which changes the witness protocol and its model.

**Test.** `PeerKnownIssueTest.ExpectedFailureNewEligiblePeersServeAsWitnesses` is expected to fail.
