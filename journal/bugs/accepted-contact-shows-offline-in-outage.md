# A contact that had accepted showed as offline for a whole outage

**Found by** a model, as a tester. Bob accepts Ann's request while her device is off, and then makes four more list changes, or changes his device. Her device starts while the directory is away, and shows him as `offline`.

**Cause.** His record's four change tags no longer named her. After such an untagged change a watcher only retried the directory, because all of a user's watchers would otherwise ask that user at once.

**Fix.** It asks the owner too, first within 18 s, again within 42 s, and then at intervals that double to 10 minutes.

**Cost.** In an outage, each watcher without access that has missed a change sends those requests, and gets no answer. A user with 100,000 of them, whose untagged change
directly precedes the outage, gets about 8,000 requests a second at first, by calculation. That was not run.

**Test.** `DirectoryOutageTest.ContactThatMissedSeveralListChangesSeesThePresence` failed before.
