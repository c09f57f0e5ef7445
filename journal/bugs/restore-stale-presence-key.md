# After a restore, a contact stayed offline for good

Found by a model, as a tester. A watcher kept a key of the lost history, across restarts and list reads.

**Cause.** The client assumed that a contact's versions only rise, and kept its cache over the directory's answer.

**Fix.** A record that the held key does not decrypt causes one read, whatever its versions say, and the answer
wins. So does a record whose list version has fallen. A reply with [another floor](restore-block-ignored.md)
makes the client read its own key. That is how a client that kept running learns of the restore: from the first
contact that publishes under a new key.

A key [from its owner](presence-frozen-without-quorum.md) carries the floor too. The first version lacked that, and
the tester's script still failed: the owner answered before the restarted directory did.

**Test.** `RestoredDirectoryTest.RestartedClientsSeeEachOther` and `RestartedClientSeesOneThatKeptRunning`.

**Cost.** After a loss every online client reads its list once, as the news spreads from contact to contact.
