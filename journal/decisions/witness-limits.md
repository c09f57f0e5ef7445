# What witnesses still get wrong

Each open wrong answer of the witnesses, with its argument. An argument covers every design only where it says so. The tests are in `WitnessKnownIssueTest`, and are expected to fail.

## Three faulty members

Let the set R permit a ring without the directory, and the set W acknowledge a takeover. If every member of both is faulty, R's others never hear of the takeover, and the faulty ones act towards the old device as they did before it.
That device then sees a run without a takeover, in which it must ring. So every design has a number of faulty peers that rings a replaced session, and that number is the least overlap of the two sets. Only its value, three, is ours.

Each further member of overlap takes one from the 18 that may be down for a ring, or from the 10 for a takeover. With 5% hostile peers, the share of rosters that are exposed falls below 1% only at an overlap of six. A fence of 24 would block
the takeovers of 75% of the rosters in a storm that erases 30% of the peers, against 31%. That was not built. A member that returns to a snapshot cannot know it, since it holds the state of a run in which the floor never came.

**Test:** `ExpectedFailureThreeRolledBackMembersRingNoReplacedDevice`.

## A false erasure

Take one run in which a member's machine is installed again, and its user signs in. In another the member is cut off and still signs, and its user signs in on a machine with the same id and path. Nothing of the member's state is left in the first, so nothing
that the new process sends can differ, and the directory sees the same in both. Every design therefore waits for the leases in the first, or can ring a replaced session in the second.

Waiting means 8 minutes for 11 to 16 reinstalled members, and 3.6 h for more. A storm that erases 30% of the peers causes the first for 31% of the rosters. The second needs at least three members with a twin, and a partition that has them, ten others and both ends of a call on one side.
So erasures stay. A comparison of IP addresses would separate neither containers behind one NAT, nor allow a reboot at a new address.

**Test:** `ExpectedFailureTwinOfACutOffMemberErasesNothing`.

## A cloned machine

A clone's resume looks like a reboot, so whatever excludes its original must happen at every resume. The witnesses used to learn of it only from the device, up to 42 minutes later. One replica now sends each roster its resumes, 16 bytes each,
within 6 s (`ClonedMachineTest`, which failed before). That only adds refusals of sessions that the directory refuses too, so no model changed.

It costs up to one more directive for each member every 5 s, and one a second in a storm. It is not repeated, and stops at 60 resumes a second of a roster, because the replicas' links are what a flash restart fills.
The device's own confirmation covers the rest. Closing the gap needs a fence before each resume's grant. Absent witnesses would then stop resumes, which the storm's promise forbids.

**Test:** `ClonedMachineTest.ExpectedFailureWitnessesRefuseTheOriginalAtTheClonesGrant`.

## A takeover that `restore` loses

If the backup precedes a takeover, and nobody who knows of it can be reached, the restored directory holds the state of a run without it. It must serve the replaced login, or end every session at each `restore`. An abandoned directory that still runs
is the same case for its rosters: they cannot learn of a history that does not reach them.

That does not cover a run in which the old witnesses answer, because their tables have the lost floors. The handover could read them back and revoke those logins before it settles a range: 6 MB from each of 13 members of every roster, and until then no resume. That was not attempted.

**Test:** `ExpectedFailureRestoreRevivesNoReplacedLogin`.

## A `restore` without a trace of rosters

A backup from before the first roster, on new machines, equals that of a network that never had one. Every design either waits a lease after each such `restore`, which stops all password sign-ins of a small network for 3.6 h, or misses those witnesses.
`--witness-leases possible` is the operator's way to tell the two apart. Ending a wait with `--accept-stale-rings` or `--witness-leases none` gives up the guarantee on purpose.

**Test:** `RosterHandoverTest.ExpectedFailureRestoreWithoutAnyTraceWaitsForTheWitnesses`.

## A ring question shows a floor

Anybody may ask a witness about any caller and epoch, and so sees when a user's floor rises. The remedy of [the directory](../bugs/permit-shows-invisible-session.md), a proof for invisible parties only, does not carry over: a witness that demands it only of
those shows who is invisible. So every question would need the caller's signed invite: five times the bytes, and three more signature checks at each of 62 members. A callee of 0.3 sends none, so it could not ring in an outage. The members of
the user's index group would still know. That is a cost and no proof, and it was not attempted.

**Test:** `ExpectedFailureRingQuestionsDoNotShowAnInvisibleUsersSignOut`.

## Late news of a takeover

Neither of these lets a replaced session ring.

- Members that joined after a takeover have its floor, but not its installation. They stop the replaced device, which reports `superseded` only when the directory is back. A page could read the installation from the store. But after a copy's resume that is the copy's,
  and the original would be told of another device's login. So it needs a new stored field, and a read for each row. That was not attempted.
- Members keep a user's call parties in memory. If all have restarted and no notice arrives, a replaced session's call ends at its next validation. Storing the parties would put a sync before every ring.

**Test:** `WitnessedRestartTest.ExpectedFailureWitnessesThatJoinedLaterReportATakeover`, for the first.
