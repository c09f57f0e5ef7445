# A failed `unblock_user` of an unblocked user stops their calls in an outage

**Found by** an outside tester, a model. Calls ring through the witnesses. The callee's `unblock_user` of a caller who was never blocked gets `outcome_unknown`, and that caller's next calls fail with `directory_unavailable`.

**Cause.** `ListSynchronizer::is_block_uncertain` counts an unconfirmed `unblock_user` even if the stored list has no such block, so `PermitRenewer` does not ask the witnesses.

**Fix.** An unconfirmed `unblock_user` makes the block uncertain only if the stored list has that block. The call policy is such an entry.

**Test.** `OutageCommandTest.CallRingsInAnOutageAfterAnUnblockOfAnUnblockedUser`.
