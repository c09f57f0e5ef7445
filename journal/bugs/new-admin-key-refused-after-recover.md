# Lost replicas outvoted every new admin key

**Found by.** A model, as an outside tester. It was a regression of [the majority rule](rejected-reload-keeps-revoked-admin-key.md#a-rolled-back-machine).

**Symptom.** Two of three replicas were lost, and `recover --without 1 2` made the third serve. A key that was then added to its `replica.toml` was `unauthorized`.

**Cause.** A replica keeps the last report of each other one, and counted it against every key that it lacked, including keys that did not exist yet.

**Fix.** A report counts only against the keys that its receiver had loaded when it arrived. For a replica that answers, that is every key.

**Options.** Expiring the reports, or dropping those of excluded replicas, would reinstate a revoked key whenever the survivor is the rolled-back machine.

**Cost.** A key that only the survivor listed before the loss stays refused until its process restarts: it looks exactly like a revoked one. A newly created key works.

**Test.** `RetiredKeyFilterTest.AbsentReplicasOutvoteOnlyAdminKeysThatWereLoadedBeforeTheirReports`.
