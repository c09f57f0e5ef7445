# After a restore, running clients of ff51f76 showed a wrong presence

Found by a model, as a tester. A regression of [the fix for repeated versions](restore-block-ignored.md). Running clients
of ff51f76 showed a contact as offline or frozen: after the upgrade of a network that had once been restored, and after any later loss.

**Cause.** Replies added the epoch floor to every list and key version. That replaced every presence key at once, while
running owners still published under the earlier one. A client of ff51f76 asks only for the current key.

**First fix.** The summand became a stored offset of its own, which the loss markers of ff51f76 do not raise. That repaired the
upgrade, but not a later loss. An owner that lost the reply to its `list_contacts` repeats that read, which may have replaced its salt.

**Fix.** Each account has its own offset. The log raises it with the first reply after a loss that gives the owner its key:
a read of the first page, or a list change that succeeds. To contacts, that is an ordinary list change with a new key.
Until then a contact may fetch any key below the floor, since the owner may publish under one of the lost history.

The marker decides, not the program that applies it, so a replica that applies an old marker after its upgrade stores the same
bytes as one that did so before. The new marker has six bytes. One of five still raises the offset of all accounts, because
the clients of such a network hold those versions.

Raising the stored versions to the floor needs no new field, and was rejected by reasoning: after more list changes than seconds
between two losses, a version would fall.

**Tests.** `RunningContactTest.ListHasTheKeyThatTheContactLastRead` was an expected failure. `RestoreTest.FloorOfAnEarlierReleaseChangesNoVersionOrPresenceKey` and
`WholePeerTest.OwnerLearnsItsNewKeyThoughTheReplyToItsReadIsLost` failed before the first fix. With real peers of ff51f76, a watcher that
read its list or restarted missed the next change under replicas of 6eebdbf, and sees it now; so does one whose contact's key change was lost.

**Cost.** The state machine's version is 2. Each account takes 4 more bytes in the contact table, and after a loss one write and up to 20
stored bytes. As under its own directory, a client of ff51f76 does not learn of a loss by itself; and if its key change was lost, a watcher of
that version without a cache cannot see it until it reads its list.
