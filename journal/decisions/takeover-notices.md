# Telling a replaced session

## Problem

Only the new device spread the news of a takeover, through its first presence record. If it died at its grant, the
replaced session still talked 161 s later and set the user's presence. `tests/e2e/test_takeover.py` shows it on
0306744. The promise is 5 s.

## Options

| Option | Verdict |
|---|---|
| Each session polls the directory every 4 s | 2M requests a second at 8M online |
| Notices in the replies to role reports | Reports are 3-5 s apart, so one lost reply misses the deadline |
| An unsigned prompt, after which the client asks the directory | Fails where a client reaches a supernode but no replica |
| Signed notices to supernodes (chosen) | One signature for each datagram |

Only the last was built, with polling as a slow backstop. A resume by a copy of a state directory replaces a live
session too, and looks the same as a restart. Notices from every replica would cost each resume twelve signatures, so
resumes are batched for each supernode and sent by one replica. That bounds the datagrams by the number of supernodes.

## What the checker found

I assumed that a location hint always names one attachment. It does so only while the attachments are young, so the
lookup in the presence index became the main route. The new rule of the checker then found the rest:

| Step | Run | Late, of replaced sessions | Cause |
|---|---|---|---|
| Hint and lookup | `tests/mutants/scenario.toml`, 4 seeds | 6 of 4,698 | The new device attached to the old one's supernode first, which forgot the old link |
| That supernode prompts the old client to ask the directory | 6 seeds | 19 of 7,076 | The client could not reach the directory. Other changes in between make the counts not comparable |
| It also passes on the new device's ticket | 12 seeds | 0 of 14,128 | The rule now excuses a primary that is cut off from the directory too, which covers four of the five cases that I had read |
| The same | `faults.toml`, 2 seeds | 1 of 6,537 | Each supernode was asked for about 5 lookups a second, and made 2 |
| 15 lookups a second | `faults.toml` with 5% duplication and reordering, seeds 7-10 | 0 of 13,074 | |

The last step raised the index's limit for one client from 5 to 20 lookups a second.

Without notices, the mutants' scenario still passed: its new devices rarely die within the 0.4 s before they publish.
`takeovers.toml` freezes them, and that mutant then has 13 and 19 violations on two seeds. A mutant that omits only the
party's notice had 0 to 2, probably because a party also watches the other user's presence. `TakeoverNoticeTest` covers that.

## Cost

`sharp-storm` at 6,000 clients, simulated, seeds 1 and 2, against the mutant that sends no notice:

| | Without | With |
|---|---|---|
| `call_failure_rate` | 0, 0 | 0, 0 |
| `directory_amplification` | 1.022, 1.039 | 1.020, 1.031 |
| Datagrams a second to the directory; the increase is acknowledgements | 77, 77 | 119, 126 |
| Mean control traffic of a supernode, kbit/s | 277, 281 | 283, 287 |

`cedarline load` has no supernodes, so it does not measure a replica's CPU time for notices. My estimate for 200,000
resumes a second and 40,000 supernodes is one core on each replica.

## Not built

The index does not store a notice. A modified client that ignores one can attach to a supernode that has not heard
it, and publish presence until the new session does. It can still neither ring, dial nor write.

## The index keeps a login's notice

That is built now. The supernode with the lookup sends a login's notice to one member of the user's group, which broadcasts it. Members refuse
records of lower epochs, and tell the server, which detaches the client.

| Option | Verdict |
|---|---|
| The notice replaces the old record | Watchers would see `offline` during each handover, and an invisible user's sign-in |
| A member asks the directory about each session that enters the index | Complete, but one more request for each sign-in, and anyone who has seen a ticket learns when that user signs in again |
| A separate table, with digests | Members evict at different times, so digests would differ for good; the index's traffic is at its budget |
| A separate table, repaired on demand (chosen) | No traffic between takeovers |

Only the last was built. A member that lacks the notice accepts the record; the first other member to sweep detaches it, and sends the notice again.
At first only a random three did so, which let the record return when one member alone held the notice. At first, too, each member detached that client from itself, which could
drop the link before the client's own notice arrived. A notice of an earlier history is ignored, since `restore` may have lost its login.
Resumes are left out: their predecessor has the device secret, and could resume itself.

`RevocationTest` and `IgnoredNoticeTest` cover it. `DeviceWithdrawsThePresenceThatItPublishedBeforeItLearned` needs that record to be shown, and now drops the notices.

A login after a sign-out at first caused no notice, although the tickets of earlier sessions still verify. It now causes a lookup, which reaches the index:
`IndexRefusesThePresenceAfterALoginThatFollowsASignOut` failed before. Every replica sends that notice, but none stores it. Otherwise a replica that applies
old log entries after an upgrade would write another store than those that applied them before it. The cost is that the user's group learns of these logins too.

## Notices that every member has lost

The table was in memory, and a new member did not load it. So after every member had restarted, a replaced session could publish until the new one did.

| Option | Verdict |
|---|---|
| Members store the table on disk | Not built. Supernodes leave for good, and change groups |
| A new member loads the table | Kept. No record is shown after restarts in turn. It misses a restart of all members, and entries past the 32,768 |
| A server asks the directory about its clients | Not built. A modified client can be its own server |
| A member asks, in its role reports | Kept. The directory's session table is the durable one, and the reply is a signed notice, which refills the group |
| A member withholds a record until the directory has answered | Rejected by reasoning: presence must outlast the directory, and each sign-in would show 4 s later |

**Cost**, by calculation. A role report grows by about 150 bytes, and by up to 280 after sign-ins, of which 96 pad it for the reply. The directory reads 4 to 16 rows for each, and signs only for a replaced session.
A load takes 10 kbit/s for up to an hour. The fields are additive, but a member of an earlier version counts each request for notices as malformed. The load generator's emulated pool sends no queries, so the replica's CPU time was not measured.

**Tests.** `IgnoredNoticeTest.IndexRefusesThePresenceAfterEveryMemberHasRestarted` was the expected failure. `LostNoticeTest.DirectoryRepeatsTheNoticeOfAPublishedSession` fails without the queries.

**Open.** After a restart of all members at once, the record is shown until the next report and its withdrawal, under 10 s in that test: `LostNoticeTest.ExpectedFailurePresenceIsNeverShown`.
Without the directory it is shown for the outage: a member that has lost its state and reaches nobody who knows cannot tell this record from a current one.
The directory also says nothing of a user that is invisible to the reporter, because any account can report, and [would learn of its sign-ins](../bugs/permit-shows-invisible-session.md). A proof would need the old ticket in each query.
