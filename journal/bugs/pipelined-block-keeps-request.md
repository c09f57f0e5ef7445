# A contact request survives a pipelined block and unblock

**Found by** an outside tester, a model. While another list change is in flight, the recipient sends `block_user` and `unblock_user` of the sender. Both succeed, and the request is still listed.

**Cause.** `RequestQueue::can_join_batch` merges both changes into one write, and `InboxStore::apply_list_changes` sees only the lists after it.

**Fix.** Under the log rules of 0.4, a change that the same write reverses also erases that user's request, or withdraws the writer's own. Never batching two changes of one user would be exact, but costs each of them a round trip, and leaves older clients wrong.

**What remains.** `block_user`, `add_contact` and `unblock_user` of one user in one batch send a request, which they do not one at a time.

**Tests.** The three `Pipelined` tests of `RequestClosureTest`.
