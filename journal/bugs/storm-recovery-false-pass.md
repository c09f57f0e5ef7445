# `storm` printed PASS although 70% of the restarted clients never signed in

**Found by** a model tester. With a downtime that ended after the measured period, and one sign-in a second,
`storm_recovery` checked no client and passed.

**Cause.** The checker opened a sample only for a start in the measured period. The drain did not wait for a host
that was still down, and the schedule skipped victims whose stop lay after the measured period.

**Fix.** Starts in the drain are sampled, and the drain waits for them. If `storm_recovery` is judged, a run is
invalid when a `restart` can stop a client after `duration`, or start one after the longest drain.

**Tests.** `StormRecovery.ClientsThatStartInTheDrainAreCounted`, `StormRecovery.RunThatEndsBeforeItsStormIsInvalid`
and `HostTest.DrainWaitsForAHostThatHasYetToRestart`. All three failed without the fix.

**Cost.** A shortened run drains for up to 60 s more.

## Clients that left before their sign-in

A restarted client that left by churn was omitted, and after a graceful shutdown even if it had waited over 10 minutes. The longer
the waits, the more of them were omitted.

A wait of over 10 minutes is now late. A shorter one is a censored sample in Kaplan and Meier's estimate of the quantile: it counts
like those that waited longer, and as late if none did. As an ordinary sample it would have counted as a success. A client that
stops within the 5 s of its first attempt is still omitted.

`StormRecovery.ClientsThatWaitLongestAndThenLeaveAreLate`, `ClientsThatLeaveAfterTenMinutesAreLate` and
`ClientThatLeavesCountsLikeThoseThatWaitedLonger` failed before.
