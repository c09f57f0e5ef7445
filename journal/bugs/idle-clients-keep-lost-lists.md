# After a restore, idle clients showed presence by their lost lists

**Found by.** Two models, as testers of the fixes, on the unchanged programs.

**Symptom.** In 6 of 144 checks, presence still followed the lost contact lists over 60 s after a restore. So a user
whom the restored lists remove or block kept seeing it. A list read repaired it.

**Cause.** A running client learned of a loss only from a reply about a list or a key.

**Fix.** The reply to a role report (every 4 s) carries the epoch floor, and a supernode repeats it in the response to each
keepalive (8 s). A session check carries it too, for clients whose supernodes are older. A client whose lists are of a lower floor
reads them, which also [replaces its key](upgrade-after-restore-breaks-presence.md). The claim is unsigned, so it causes at most
one read a minute, after a burst of three.

The read waits for a random part of the window of a key renewal: 20 ms for each supernode, and at least 5 s. So does the read after
a contact's key has shown the floor; that one was immediate, and spread from contact to contact as a flood.

**Test.** `RunningPeerRestoreTest.IdlePeers*`, `UnchangedContactsStayShownAndReadsAreSpread` and
`PeerWithoutASupernodeLearnsOfItFromASessionCheck` failed before.

**Cost.** 5 bytes in each keepalive response of a network that has had a loss. The directory gets 10,000 list reads a second, and a
read of each new key by each watcher. By calculation, the 60 s hold up to 300,000 clients, and 8M need 800 s: within 60 s they would
need about 270,000 list reads a second and several times as many key reads, which would delay ring permits.
A session that is newer than the backup now ends within that time, not at its next check.

## Over 300,000 clients (open)

In simulation, two clients that had been told of 40,000 supernodes read their lists only after several minutes:
`RunningPeerRestoreTest.ExpectedFailureIdlePeersOfEightMillionReadWithinTheBound`.

No shorter window can keep the bound. The directory does not know which accounts have lost changes, so every client must read, and
must get a new key in case a lost contact holds the old one. Each of its online watchers then reads that key. With ten of them, 8M
clients need 88M reads within about 30 s, or 2.9M a second. At 0.1 ms for [a list](../../docs/directory-performance.md#sizing), the
lists alone would take 27 cores, and five replicas of 8 cores have served 200,000 requests a second. These reads are never refused, so they
would delay every ring permit. This is a calculation; no directory was run under that load.

## Outcome

The directory cannot know which accounts lost changes, but each client can. Replies about lists carry the log's position, and the client
stores the one at which its lists last changed. A loss marker records its own position and the previous floor, and that *cut* travels with the floor.
A client beyond the cut, or of another floor, reads within 25 s. Its watchers follow its new key. The others keep the slow window, as their lists are right.

Stamping each account in the directory was rejected: the lost changes take their stamps with them, so the client must hold one anyway.

The three tests of `LargePoolRestoreTest` replace the expected failure, which demanded a read of clients that had lost nothing. The two that lose a change
fail without the cut. It costs 5 bytes in each reply about lists, and about 10 in each keepalive response of a network that has had a loss.

If most of 8M clients are beyond the cut, as after two restores in a row, their reads exceed what a directory serves in 25 s, and admission delays them. That
follows from the calculation above, and was not run. A list that release 0.2 has cached has no position until it changes.
