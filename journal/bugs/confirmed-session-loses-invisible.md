# An exit soon after an outage does not store `invisible`

**Found by** an outside tester, a model. Witnesses confirm a device that restarted during an outage. The directory returns, and the user chooses `invisible` and quits 2 s later. A contact then sees the user's next device online.

**Cause.** `Session::store_presence` sends nothing without a grant, and does not expedite the resume. `Session::is_ready_to_exit` does not wait without a grant either.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `PeerKnownIssueTest.ExpectedFailureExitSoonAfterAnOutageStoresInvisible` is expected to fail.
