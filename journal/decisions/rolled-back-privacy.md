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

It is absent from the question for a ring, which anyone can ask: a search over its values would show who has turned invisible.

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

## The second round

Five cases had been left open for their cost. Each now has a fix, and a test in `RolledBackChoiceTest`, `UnheardRevocationTest` or `UnconfirmedRingTest`.

| Case | Fix | Cost |
|---|---|---|
| The directory fails within 5 s of a removal or an `invisible`, or a block's directives are lost | The replica that answers sends the floor at once, and holds its reply until 21 members have it. That replaces the push of each block by every replica | The reply waits for a round trip to the witnesses and their sync: at most 1.5 s. Each takes 31 signatures, so a replica does it for only 80 choices a second |
| Members that joined later know nothing of a removal | Pages read the version of a signed-in user's last revocation, which the account now keeps, or after a `restore` its offset. That stops at 2,000,000 rows | A read of the store for each row whose lists have changed, and 20 bytes in a table for each such user. [The first attempt](../bugs/open-addition-misstates-list-version.md) had neither the read nor the limit |
| They know only that the user is invisible | Pages read the exact version | A read of the store for each invisible row |
| An `invisible` has reached only the witnesses, and the device starts after the directory's return. The same for the user's next device | The device marks that confirmation in its signed nonce. Members keep such choices, and the directory reads and stores them | One log command for 32 choices. An account keeps the version of a visible choice too, so that a report cannot undo it |
| Until its grant or confirmation, the device rings for a stranger | It rings only for mutual contacts until then | Other callers wait for the confirmation, so [former attachments](former-attachments.md) no longer speed them up. In `shared-patch` with 2,500 clients, seeds 1 and 2, the time to callable rose from 2.0 and 1.9 s to 2.3 s at p95, and from 2.7 and 2.6 s to 2.9 and 3.2 s at p99 |

| Rejected | Why |
|---|---|
| No acknowledgement without the witnesses | With 17 members lost, nobody in their shard could block a caller for 3.6 h |
| Members forward the device's signed confirmation | 400 bytes from each of 31 members, not 20 |
| One member's report suffices | A hostile witness could turn any user of its shard invisible |
| The inode and birth time of a file show that it was restored | It misses snapshots of disks and machines, and a moved state directory would start invisible |
| Every start waits for the witnesses before it publishes | 31 signatures for each restart of a storm |

`models/witnessed_choices.pml` was run before the code was written. It has 22,719 states, and three variants that fail.

## What remains

The first is a choice, by the argument above: a change that no reachable party has heard of is lost in a rollback, so it can only be refused. The others could be closed at the stated price, and were not attempted.

| Case | Price of a fix |
|---|---|
| 13 members are unreachable for 1.5 s, and the directory fails before they are back (`ExpectedFailureBlockThatReachesNoWitnessHolds`) | Blocks fail while they are away |
| A device resumes or signs in before the returning directory has read its choice: 2 s, and 1 s for each 32 choices of its roster | Grants wait that long |
| Above 2,000,000 rows, tables lack removals, and after a `restore` blocks too | A disk read for each row |
| The snapshot was taken while a revocation was in flight, which then failed, and exactly one was made later (`ExpectedFailureSnapshotWithAFailingBlockInFlightHidesNoLaterOne`) | Not counting it [made a device that died during a block ring for nobody](../bugs/outage-finds.md#a-blocked-caller). Witnesses would need a digest of each change, beside its version |
