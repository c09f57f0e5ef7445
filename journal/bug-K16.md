# Presence lags by over 60 s on scarce uplinks (K16)

Known from the batch `links`. Simulated `sharp-storm` with 5,000 clients kept the promise with every uplink at 500 kbit/s (one seed), but not at 256.

**Attempt.** The index may use 80% of the uplink, less 30 kbit/s. Giving it all still breaks the promise and fails calls, so that was not kept.

| At 256 kbit/s | Longest lag, seeds 2 to 5 | Failed calls, seeds 3 to 5 |
|---|---|---|
| Unchanged | 64.8, 59.95, 62.3, 89.9 s | 0 |
| The whole uplink | 44.2, 39.0, 69.9, 57.5 s | 0.2%, 0.7%, 0.5% |

**No fix exists for every load.** When 120 mutual contacts attach to one supernode, it owes them 14,280 signed records. In 60 s, 256 kbit/s
carry 134 bytes for each, less than a record's signature, its key and the ticket's signature. The same holds for any uplink that
media fills, as calls come first. A pool that is short of CPU time was not tried.

**Tests.** `PresenceUplinkTest.ExpectedFailureQuarterMegabitShowsArrivingClientsInTime`, in which 10,296 records are late, and `OneMegabitShowsArrivingClientsInTime`.
