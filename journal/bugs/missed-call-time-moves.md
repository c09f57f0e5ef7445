# A missed call's time moved, or was that of the dial's end

**Found by** a model's recorder of real processes under faults.

| How it showed | Cause | Fix |
|---|---|---|
| A listed entry later had a time that was 1 s earlier, and so no longer matched its event | The inbox kept the earlier of both ends' reports, whose ages are rounded down | Only a time that is over 2 s earlier replaces the first |
| A dial that failed after 4.5 s was dated at its end | It had waited for a sign-in, and was dated by its start | It is dated by its command |

**Cost.** An entry's time can stay up to 2 s later than its best report. A report that was delayed for longer is still corrected after its event.

**Tests.** `RoundingOfASecondReportDoesNotMoveTheEntry` and `DialThatHasWaitedForASignInIsDatedByItsCommand` failed before.
