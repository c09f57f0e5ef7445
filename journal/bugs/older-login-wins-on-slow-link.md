# A sign-in that was refused nine times displaced a newer login 27 s later

**Found by** an outside tester, a model, with requests that took 1.4 s. The manual had admitted it as a limit.

**Cause.** While the stored login lay within its interval, `SignIn::accept_challenge` fetched up to eight more challenges, and then sent its proof although the order was still uncertain.

**Fix.** [One rule for two intervals](../decisions/login-intervals.md), which has the cost. The eight challenges are gone.

**Tests.** `LoginOrderTest.OlderLoginOnASteadilySlowPathIsRefusedInItsFirstAttempt`, and `DelayedLoginTest.OlderLoginNeverDisplacesANewerOneAndNewerIsNeverSuperseded` on 200 seeds.
