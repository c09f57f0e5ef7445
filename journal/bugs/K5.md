# A replaced session's call outlived a quorum that was lost at the grant

**Found by.** A random fault schedule, once in 36, and a model as a tester.

**Symptom.** The replaced session learned of the takeover after more than 5 s.

**Cause.** Only the granting replica may know that the sign-in has committed. If it then failed before a notice got
through, nobody else sent one until a quorum returned. I reproduced that in virtual time, not on real processes; that it
caused the original schedule's failure is not shown.

**Fix.** If the replaced session had a recent call, the grant waits until a supernode has accepted each end's lookup.
After 1 s, a further log entry suffices, because a majority then knows of the commit. A replica that reaches neither
grants nothing. Takeovers without a call do not wait.

**Test.** `TakeoverNoticeTest.CallEndsAlthoughTheOnlyReplicaThatKnowsDiesAtTheGrant` and the test after it failed before
the fix. The mutant `no_permit_wait` now omits this wait too, which hid it.

**Cost.** Such a sign-in takes a round trip to a supernode longer, and at most 1 s and a commit, concurrently with the
permit wait.
