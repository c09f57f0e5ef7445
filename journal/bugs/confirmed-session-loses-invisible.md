# An exit soon after an outage does not store `invisible`

**Found by** an outside tester, a model. Witnesses confirm a device that restarted during an outage. The directory returns, and the user chooses `invisible` and quits 2 s later. A contact then sees the user's next device online.

**Cause.** `Session::store_presence` sends nothing without a grant, and does not expedite the resume. `Session::is_ready_to_exit` does not wait without a grant either.

**Fix.** A session without a grant sends `invisible` at once, and every later choice. The directory already accepted that [during a postponed resume](postponed-resume-loses-invisible.md), whose special case this replaces. The exit waits for one attempt, with or without a grant.
Expediting the resume instead would need a sign-in slot, just when the directory has none.

**Cost.** In an outage, such a device retries every 30 s at most, and its exit takes up to 4.5 s, as with a grant.

**Tests.** `InvisibilityTest.ExitSoonAfterAnOutageStoresInvisible` and `UnconfirmedChoiceTest.ExitWaitsForInvisibleWithoutAGrant`.
