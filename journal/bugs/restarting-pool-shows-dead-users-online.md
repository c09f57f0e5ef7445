# While the whole pool kept restarting, stopped users stayed online

Found by a model, as a tester, with a restart every 10 s. A regression of [the fix for one restart](restarted-supernode-shows-clients-offline.md).

**Cause.** A member without a loaded partner reports no absence for 15 s, and no process lived that long.

**Fix.** Only clients outlast the restarts. One whose last two servers never sent a complete Check says so in its next
subscription, which ends the receiver's wait.

**Test.** `RepeatedRestartTest.StoppedUserGoesOfflineWhileTheWholePoolKeepsRestarting` failed before. The tester's script prints `holds`, after 41 to 51 s.

**Cost.** An additive field. Any account can set it, and live users may then show as offline for seconds after a restart of the whole pool, as in ff51f76.

## Restarts every 4 s (open)

On real processes, changes of presence still arrive, mostly in 3 s and once in 19 s, but a stopped user stayed online for the 64 to 80 s
observed. A new member spends its first 6 s looking for a loaded partner, and until then reports no absence.

**Attempt.** The clients' field also ended that wait. In four runs, 7 of 8 watchers then saw the stopped user offline after 7 to 35 s,
but live users were shown offline 3 to 37 times a run, against never. A member that young cannot tell a stopped client from one that
has not yet noticed the restart. It was not kept.

**Test.** `RepeatedRestartTest.ExpectedFailureStoppedUserGoesOfflineWithRestartsEvery4Seconds`.

## Outcome

Since no member can tell, the watcher now shows [`unknown`](../decisions/unknown-presence.md) after 45 s. The test became
`RepeatedRestartTest.StoppedUserIsUnknownWithRestartsEvery4Seconds`.

`ExpectedFailureStoppedUserGoesOfflineWithRestartsEvery4Seconds` stands beside it again, because supernodes that stored their records might pass it.

## A false claim (open)

Any account can set the field of the first fix. `RepeatedRestartTest.ExpectedFailureFalseClaimOfRestartsShowsNobodyOffline` shows a user offline who returns 13 s after a restart of the pool. The claim could be confined to the
claimant's own stream, or a supernode could remember its own restarts. Neither was tried.
