# Privacy of a rolled-back device

[A tester](../results/outside-test-rings.md#finds) rolled a state directory back while the directory was away. The device forgot `invisible` and a removed contact, and an unsent block hid a lost one.
Reading the code, I found two more, which need no outage. A session that the directory validated before its grant compared no version. And a snapshot with a visible choice from the *same process* as a later `invisible`
won the tie at the grant, and stored that choice with the account.

## The lost `invisible`

| Option | Verdict |
|---|---|
| Count it as a change of the lists | Any watcher can read that version, which would rise just when its owner seems to go offline. A lost reply would also stop all rings for a whole outage |
| Use up the next process counter | The snapshot would need the password, even with the directory |
| The witnesses hold a bit | It cannot tell a rollback from a user who has turned visible in the outage |
| Only the device tells its witnesses | It fails once they have been replaced |
| A version of its own, from the directory or else from the device (chosen) | 8 bytes in a grant, a confirmation and a floor |

Only the last was built. The *invisibility version* is the epoch of the latest choice, and a count of that process's changes to and from `invisible` (`models/invisibility.pml`). A device that states a lower one than the directory or the witnesses turns invisible
until its user chooses again. That is the wrong presence if the lost choices ended in a visible one, but it reveals nothing.

It is absent from the question for a ring, which anyone can ask: a search over its values would show who has turned invisible. Table pages state the lowest version of the login, because the exact one would need a read of the store for each row.

## The other changes

| Find | Change |
|---|---|
| An unsent block passes for a lost one | A revocation is stored, and then sent, only from the grant on. The grant has then shown whether the lists are outdated |
| A removed contact sees presence, or rings an invisible user | Every removal raises the witnesses' list version, not only that of a user with blocks |
| The validation | Its reply has both versions |
| The tie | The grant has the invisibility version |

**Cost.** Each removal and each `invisible` adds a floor to the journal. They wait for the next regular directive, up to 5 s, so that they cost no datagram. A witness learns which of its users have been invisible in their present login.

**Tests.** `RolledBackChoiceTest`, and `UnsentBlockHidesNoEarlierOne`.

## What no design closes

Take two runs that are equal until the snapshot. In one, the user then turns invisible or blocks somebody, nobody who can be reached later hears of it, and the state directory is rolled back. In the other, the process only stops.
The restarted device, and everybody whom it can ask, hold the same state in both. So it forgets the change in the first, or hides its user in the second, which is every restart in an outage.

## What remains

These could be closed, at the stated price.

| Case | Price of a fix |
|---|---|
| The directory fails within 5 s of a removal or an `invisible` that it has stored | Sending each at once, as for a block: 31 signed directives from every replica |
| Witnesses that joined later know nothing of a removal by a user without blocks (`ExpectedFailureWitnessesThatJoinedLaterKnowOfARemoval`) | A list version for every row, which doubles the table |
| An `invisible` from an outage has reached only the witnesses, and the rolled-back device starts after the directory's return ([found later](../results/outside-test-lists.md#finds)) | The witnesses report such versions to the directory, or every start waits for them before it publishes |
| They know only that the user is invisible, so a snapshot from between two such choices of one login passes | A read of the store for each invisible row |
| Until its grant or confirmation, about a second, the device rings for a stranger who knows its supernodes | That wait before every restarted device's first ring |
| The snapshot was taken while a revocation was in flight, which then failed, and exactly one was made later | A version that counts only applied changes cannot be stated without the directory |
