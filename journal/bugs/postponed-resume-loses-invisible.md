# `invisible` did not reach the account while a resume was postponed

**Found by** an outside tester, a model. A device restarted before its replacement, and its user chose `invisible` in a call. The user's next device started visible.

**Cause.** Only a granted session stored its presence, and the call postponed the grant.

**Fix.** The directory accepts a restored session's presence. While its resume is postponed, the session sends the choice after each answered extension of its certificate, which is every 3 s.

**Cost.** A visible choice still waits for the grant, unless it follows an `invisible` of the same process. It may come from a rolled-back state directory, and must not replace the account's `invisible`.

**Test.** `DelayedReplacementTest.InvisibilityIsStoredWhileTheResumeIsPostponed`.
