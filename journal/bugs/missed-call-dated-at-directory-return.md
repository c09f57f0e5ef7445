# A missed call was dated at the return of a paused directory

**Found by** an outside tester, a model. The replicas were paused for 60 s, and the entry's time was 60 s late.

**Cause.** A report holds the dial's age at its transmission. A copy that had waited in a replica's socket was applied first, and the later ones were ignored.

**Fix.** A delay only makes the date later, so an entry takes the earliest date of its reports. It applies to log entries with the rules of version 0.4. A `missed_call` event that precedes the correction still has the later time, and one report that is delayed by under 4.5 s is not repeated.

**Test.** `InboxServiceTest.RepeatedReportCorrectsTheTimeOfADelayedOne`.
