# An open addition stopped rings, or hid a block

**Found by** an outside tester, a model, on real processes.

| Trigger | Effect | Cause |
|---|---|---|
| A user without blocks is killed during an `add_contact`. Witnesses load their tables, and the device starts in an outage | It rings for nobody | A regression of "Acknowledge a revocation once the witnesses have it, and read their choices". Its pages had every user's latest list version, which that device had not stored |
| A snapshot has an `add_contact` with an unknown outcome that was never applied. A block follows, then an outage and a rollback | The blocked user rings, and sees presence | The device counted every unconfirmed change in the version that it stated, so the addition stood in for the block |

**Fix.** For a user without blocks, witnesses hold only the version of the last revocation. Such a device counts its unconfirmed changes only if one of them is a revocation.

"Store every list change before it is sent" fixed the first independently, at a sync for each addition, and was then dropped. Alone it would widen the second.

**Cost.** Pages read the account, so above 2,000,000 rows they omit removals again. The second bug [remains](../decisions/rolled-back-privacy.md#what-remains) for an unapplied revocation, and for a user who already had a block.

**Tests.** `WitnessesThatJoinedLaterAcceptADeviceThatDiedDuringAnAddition` and `AdditionWithAnUnknownOutcomeHidesNoLaterBlock`. Both failed before the fix.
