# Rejecting a withdrawn contact request discards the next one

**Found by** an outside tester, a model. A sender withdraws its request. 70 s later the recipient, whose list is empty, rejects it. The sender's next `add_contact` succeeds, and no request is listed.

**Cause.** `InboxStore::close_request` turns a withdrawn entry into a rejected one. That is meant for a withdrawal just before the rejection, but has no time bound.

**Fix.** Under the log rules of 0.4, only an open request can be rejected.

**Cost.** A sender evades a rejection by withdrawing just before it. It still causes at most three events, and `block_user` stops it.

**Test.** `RequestClosureTest.RejectionOfAWithdrawnRequestDoesNothing`.
