# Where the manual contradicted itself

A model that wrote none of the code listed 23 contradictions, M1 to M23. Another compared each with the present manual. *Ran* means
that the behaviour was seen on real processes, and *read* that it was found in the code. A named test shows it, and was run.

| Id | Subject | Outcome | Checked |
|---|---|---|---|
| M1 | What ends a session | `sign_out`, a newer login, `restore` or `recover`. A password change revokes only copies; the threat model now says so | Ran |
| M2 | A caller in a call | `limit_exceeded`; `busy` is the callee's | Ran |
| M3 | Choosing `call_id` | Only in the library | Ran the JSON refusal |
| M4 | Errors of a write | `unavailable` only if it is never applied | Read; `WriteOutcomeTest.WriteThatCouldNotBeSentIsNotSentLater` |
| M5 | Writes under overload | Admission refuses no write but an account creation | Read |
| M6 | Retry-after | Every refusal has one. The promise had been weakened for final ones, and is restored | Ran |
| M7 | Wall clock | It sets the epoch floor, and can shorten a ring permit. Two pages omitted the second | Read |
| M8 | End of a replaced session | In 5 s wherever the news reaches an end; [no more is possible](../bugs/K35.md). [K32](../bugs/K32.md) and [a lost notice](../bugs/restart-loses-acknowledged-notice.md) delay the news | `DeadPoolTest`, `NoticeContinuityTest` |
| M9 | Ring after a replacement | None starts. The checker's 250 ms are only for the record of its end | Read |
| M10 | Order of logins | Within the measured round trips. The checker's 1-5 s [bound them](promise-limits.md#the-checkers-tolerances) | Read |
| M11 | Presence bound | Its conditions are stated assumptions. The README lists the gaps, among them [K16](../bugs/K16.md) and [K17](../bugs/K17.md) | Read `lag_bound.hpp`; `PresenceConvergenceTest` |
| M12 | Presence keys | A block, a removal and a key rotation replace them | Read for the rotation |
| M13 | Who sees that a user is online | Only mutual contacts see the chosen presence. But any account [can tell](../bugs/M13.md) by calling whether a user is signed in; only a blocked one needs a modified client | `ExpectedFailureLookupOfABlockedAccountMissesAnInvisibleUser` |
| M14 | Damaged `presence` file | `invisible`. The page on state files now says so | Ran |
| M15 | Audio of admitted calls | Never shed within the relay budget, 78% of the estimate. That condition was missing; a shrunken uplink cannot carry more | Read |
| M16 | Callable after a supernode's loss | Through the standbys, with a link to the limit for short NAT mappings | `CallSetupTest.RingsThroughTheLastLiveStandby` |
| M17 | Noticing a total loss | 1.5 s and two timeouts, everywhere | Read |
| M18 | Who becomes a supernode | Proven peers, or any reachable one in a shortage | Read; `ElectionTest.PromotesNoFlakyPeerWhileStableOnesRemain` and `ThresholdFallsUntilEvenFlakyPeersServe` |
| M19 | Moving five replicas | Two rounds, which the manual now says. Released clients refuse a tenth address | Read |
| M20 | Binary interface | The soname is now 0.2 | [Ran](package-upgrade.md) |
| M21 | Disk damage and operators | Damage in `data_dir` that a checksum shows on a minority needs none. A damaged `replica.toml` or key file [does](../bugs/K27.md) | `test_disk_faults.py` |
| M22 | Linearizable answers | From an intact store; [K7](../bugs/K7.md) is the gap | `TakeoverTest.StaleReplicaGrantsNoPermitAndAnswersNoRead`, `test_differing_store_answers_no_client` |
| M23 | Replica count | 1, 3 or 5 | Read |
