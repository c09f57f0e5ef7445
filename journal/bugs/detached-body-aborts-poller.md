# One update from a member aborted the supernode that polled it

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** An update of kind `body` with a detached revision ended the poller at an assertion in `apply_update`.

**Cause.** The mirror tested only live updates for applicability, and `apply_update` asserted that it held the ticket.

**Fix.** `apply_update` returns nothing if the held record lacks the omitted parts. The mirror then subscribes to that
user again, as for any inapplicable update.

**Test.** `WatchTableTest.DetachedBodyWithoutItsTicketIsRefused` aborted before the fix.

**Cost.** None.
