# Suspected bugs of the directory's core, the console and the index

Models, as testers, listed these without a reproduction. Each test of a fix was seen to fail first, but the first, which belongs to [K4](K4.md).

| Suspicion | Outcome | Test |
|---|---|---|
| A forged login date locks a user out | Already fixed: a date over 10 s ahead is ignored | `LoginOrderTest.StoredDateInTheFutureLocksNobodyOut` |
| After 192 failed requests for supernodes, the next 64 update no location hint | Real, with the real client. It now stays within 127 of its last confirmed number. One update can still be lost if the last failed one was applied | `SupernodePoolTest.FetchAfterManyFailedOnesReplacesTheHint` |
| Three client reports are accepted at once | Real: copies of one report counted three times. The burst is now 1 | `TelemetryTest.CopiesOfAReportAreLimitedAndDoNotAffectCalls` |
| Control characters reach the terminal | Real for U+007F to U+009F, which are now escaped | `QuoteExcerpt.EscapesEveryControlCharacterAndNoLetter` |
| A restart of the whole pool shows users offline for 4 s | Not reproduced since [the fix for one restart](restarted-supernode-shows-clients-offline.md). Eight users on real processes had no presence event in 12 restarts: 2 and 6 supernodes, SIGKILL and SIGTERM, down for 0, 5 and 20 s | `RestartTest` |

## Open: `sign_in_capacity` can stay unused

Both were reproduced with 240 clients and a cap of 12 a second, which should take 20 s. Neither was tried without a cap.

- **Clients that are all near one replica get little more than its share:** 138 were signed in after 25 s. I let each replica
  also use what the others had left in the last second, by the sign-ins in the log. All 240 were then signed in, but a storm at all replicas
  exceeded the cap: 141 sign-ins in 10 s instead of 120, and 153 with one replica dead. Each books slots before the log shows the others' demand.
  Starting from the equal share after an idle period gave 141 and only 135 of 240. Neither was kept, because the cap must hold.
  `AdmissionTest.ExpectedFailureClientsNearOneReplicaGetTheWholeCapacity`.
- **A client that restarts while it waits abandons its slot:** 72 were signed in 25 s after a second restart. Identifying a resume
  by its device instead of its session gave 170. That was not kept: only the booking replica remembers a slot, and a
  device's distinct resumes would pass uncharged, as retransmissions. `AdmissionTest.ExpectedFailureClientsThatRestartWhileTheyWaitWasteNoCapacity`.
