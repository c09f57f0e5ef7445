# An acknowledged block was forgotten if the device could not store it

**Found by** reasoning, and reproduced by an outside tester, a model. The state directory was read-only during `block_user`. The device restarted in an outage, before the witnesses had heard of the block, and the blocked user rang.

**Cause.** After a failed write the device erased the stored lists, and acknowledged the command whatever that erasure's result.

**Fix.** A block, a removal or the policy `contacts` is acknowledged only if the stored lists have it or are erased. Otherwise the reply is `outcome_unknown`, with a message that says what holds. The store keeps retrying.

| Option | Verdict |
|---|---|
| Refuse before sending | A failed disk would prevent the block at the directory too |
| `storage_failure` | It would say that the write was not applied |
| Success once the witnesses know | It adds a round to every such command, and they were cut off in this case |
| The same rule for additions and unblocks | Without them a device admits fewer callers, not more. On a slow disk they would always fail |

**Cost.** A revocation needs two synced writes within its deadline, or else an erasure after them. On a slower disk it gets `outcome_unknown`, although the directory has it.

**Tests.** `DurableReplyTest.RevocationThatTheDeviceCannotStoreIsNotAcknowledged`; `BlockOnAFullDiskIsAcknowledgedAndHolds` passed before too.
