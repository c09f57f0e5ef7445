# A copy's sign-out made its running original report `superseded`

**Found by** an outside tester, a model, on real processes, in the first version of [pending revocations](../decisions/pending-revocations.md).

A copy signed out before its resume. At its next request, the unattended original exited with status 3.

**Cause.** The directory answered every request of an ended session with `superseded`.

**Fix.** If no login has followed the sign-out, the answer is `not_signed_in`. A sign-out still sends no notice, so the original is not callable until its next request, which an idle one sends within an hour.

**Cost.** None.

**Test.** `SessionEndCauseTest.SignOutOfACopyIsNoTakeover` failed before.
