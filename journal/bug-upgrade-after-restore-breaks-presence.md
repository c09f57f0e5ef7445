# Upgrading a network that had once been restored broke presence

Found by a model, as a tester. A regression of [the fix for repeated versions](bug-restore-block-ignored.md). After the
replicas' upgrade, running clients of ff51f76 showed a contact as offline or frozen.

**Cause.** Replies added the epoch floor to every list and key version. With a floor from an earlier loss, the upgrade itself
replaced every presence key, and no running owner was told.

**Fix.** The summand is a stored offset of its own. Only a loss marker that this version writes raises it, and such a marker has
a fifth byte. The marker decides, not the program that applies it, so a replica that applies an old marker after its
upgrade stores the same bytes as one that did so before.

The presence salt does not have this effect, since only the owner's own read replaces it. But an owner that lost the reply to
its `list_contacts` kept the old key, and a contact's new device never saw it online. It now repeats that read.

**Tests.** `RestoreTest.FloorOfAnEarlierReleaseChangesNoVersionOrPresenceKey` and
`WholePeerTest.OwnerLearnsItsNewKeyThoughTheReplyToItsReadIsLost` failed before. The tester's script showed the bug before and not after.

**Cost.** ff51f76 cannot apply the new marker. A later `restore` or `recover` still replaces every key, so clients of ff51f76 must then
restart: the directory cannot tell whether a running owner has its new key, and those clients ask only for the current one.
An offset for each account, raised at its owner's next read, might fix that and was not tried
(`RestoreTest.ExpectedFailureListHasTheKeyOfAContactThatKeptRunning`).
