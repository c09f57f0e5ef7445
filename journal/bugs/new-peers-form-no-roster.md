# Eligible peers form no roster until they are candidates

**Found by** an outside tester, a model. Four supernodes and 60 eligible peers run for 180 s, and form no roster. Without the directory, every call then fails with `directory_unavailable`.

**Cause.** The directory chooses witnesses among candidates and supernodes. `Supernode::update_role` requires a reliability of 0.7 of a candidate, even while no roster can form.

**Fix.** Unproven peers complete a *provisional* roster, whose leases last 7 minutes, and which the directory ends 7.5 minutes after its last renewal without any acknowledgement.
`short_leases.pml` and `records.pml` check that with `-DPROVISIONAL`, and four new variants fail. They were run before the code was written.

| Option | Verdict |
|---|---|
| A lower threshold for ordinary rosters | [17 members that leave together](../decisions/short-leases.md#what-remains) block password sign-ins for 3.6 h, and peers with sessions of minutes do |
| A lease term for each renewal | A restored directory cannot know whether the lost log has lengthened it |
| A lease of 3.5 h whose extended part signs nothing | The roster must stay until it ends, and holds back every successor for that long |
| **A flag of the roster, and an ordinary successor** | Built. The successor keeps the members, so nobody loads a table |

**Cost.** A young network gets the costs of a roster: a takeover runs a fence, and waits up to 7.5 minutes if 11 members leave at once. So does a `restore` that cannot prove the last roster, where there was no wait.
To keep that from being 3.6 h, the store and the roster record say whether all rosters so far were provisional. Unproven peers of a network with under 62 candidates report every minute, not every 30.
The outage that such a roster covers is 6 to 7 minutes long.

**Tests.** `NewWitnessesTest` was the expected failure. `ProvisionalRosterTest` has the leases, the expiry and three restores.
