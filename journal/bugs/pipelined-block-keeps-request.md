# A contact request survives a pipelined block and unblock

**Found by** an outside tester, a model. While another list change is in flight, the recipient sends `block_user` and `unblock_user` of the sender. Both succeed, and the request is still listed.

**Cause.** `RequestQueue::can_join_batch` merges both changes into one write, and `InboxStore::apply_list_changes` sees only the lists after it.

**Fix.** Under the log rules of 0.4, each change of a write sends or closes its request as it is applied. Never batching two changes of one user would be exact too, but costs each of them a round trip, and leaves older clients wrong.

A first fix looked for changes that the same write reverses. It missed `block_user`, `add_contact` and `unblock_user` of one user, which sent a request.

**Cost.** A write reads its user's inbox for each addition, not once. That was not measured.

**Tests.** The four `Pipelined` tests of `RequestClosureTest`, and `InboxModelTest`.
