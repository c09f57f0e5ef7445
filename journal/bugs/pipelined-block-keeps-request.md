# A contact request survives a pipelined block and unblock

**Found by** an outside tester, a model. While another list change is in flight, the recipient sends `block_user` and `unblock_user` of the sender. Both succeed, and the request is still listed.

**Cause.** `RequestQueue::can_join_batch` merges both changes into one write, and `InboxStore::apply_list_changes` sees only the lists after it.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `PeerKnownIssueTest.ExpectedFailurePipelinedBlockRemovesTheContactRequest` is expected to fail.
