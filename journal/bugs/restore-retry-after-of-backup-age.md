# After a restore on other hosts, booked sign-ins waited for the age of the backup

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** An idle directory refused clients with a retry-after of the backup's age.

**Cause.** A token holds a log time, and the log clock continued from the backup's.

**Fix.** The token's tag covers the epoch floor, so a slot of a lost history is no token.

**Test.** `RestoreTest.RetrySlotOfTheLostHistoryDelaysNoSignIn` failed before the fix.

**Cost.** Such clients book again.
