# A modified client can tell whether an invisible user is signed in (M13)

A model, as a tester, saw a blocked account's raw lookup return an invisible user's supernodes. The chosen presence stays encrypted.

**Cause.** The index and the call routers know neither block lists nor who is invisible.

**No fix exists while any account may call an invisible user.** Accounts are free, so a blocked person can use a new one, whose call rings exactly
if the user is signed in. Any account may also serve as a supernode, and then holds its group's records.
Authorizing each lookup at the directory would close neither way.

**On real processes**, the unmodified client of a blocked account learns nothing: six calls to an invisible user and six after that user
had stopped all failed with `blocked` in 3 to 6 ms. An account that was not blocked rang the invisible user in 7 ms, and got
`unreachable` afterwards. So the leak needs no modified client, only a second account, though its call is noticed. The raw lookup was not repeated.

**The blocked account's own lookup** has no cheap fix, by reasoning. A record with block lists would show them to every member, and 8 bytes for each
blocked user do not fit in a message. A record of an invisible user without supernodes would cut the route of takeover notices. Either
leaves two other ways to the same account: a subscription shows that the record is live, and a call router says whether it holds the user.

**The first plan.** Only mutual contacts ring an invisible user; others get the offline result with the same timing. That user
publishes no record, and the directory withholds its hint, epoch and takeover notices from others. A call to it then needs the directory's hint.
For such a call to work without the directory, witnesses would need the invisible flag, proof that the caller is a mutual contact, and the callee's
supernodes, and would have to answer everyone else as for a user who has signed out.

**A first implementation was not adopted.** Call routers answered `not_attached` and still forwarded the invite, to which the client replied only for a mutual
contact. In a test with whole peers a stranger then got the offline result within 50 ms of its usual time. `sharp-storm` passed, but `pool-loss` had an
`orphan_recovery_p99` of 4.02 s (limit 4 s; 3.20 s without the change), and the storm with supernodes short of CPU time had a `directory_amplification`
of 1.60 (limit 1.5). Each is one run, and the cause is unknown: neither has an invisible user. Updates of an invisible user's hint also count as re-attachments.
At 20 presence changes per user-hour, amplification was 2.09 with one for each change of attachments, and 1.53 with one only when the hint had no attachment left.

An invisible user was also `online` after a sign-in on a new device. That is [fixed](../decisions/presence-with-the-account.md).

## Outcome

Only mutual contacts ring an invisible user ([the protocol](../../docs/presence.md#invisible-users)). Calls must also work without the directory, which
rules out the first plan (d47b6ea). The options, by reasoning:

| How a contact finds the user | Verdict |
|---|---|
| The directory's hint | It needs the directory, and its updates were directory load |
| The user pushes its location to its online contacts | Two invisible users never find each other |
| A lookup with a token from the presence key | Watchers get no invisible record, so their keys go stale with each removal |
| A record under an alias | The same, and the index would need records without a ticket |
| The record stays in its group, whose members pass invites on | Chosen. The device decides, by its own lists, and takeover notices keep their route |

A member keeps the last visible record as a detached one. Reporting the user as missing would leave it shown for 20 s, and echoing a poller's own
version would tell an invisible user from an absent one. A forged publication drew the held version, and no longer does.

**Tests.** `InvisibleCalleeTest`, and three cases of `UnexpectedInputTest`, of which the first was the expected failure.

| Simulated, one run each | Before | With the forwarding |
|---|---|---|
| `pool-loss`: `orphan_recovery_p99`, limit 4 s | 3.20 s, in an earlier build | 3.49 s |
| `sharp-storm`, seeds 2, 3 and 4: `audio_gap_p99`, limit 1 s, the longest of about 50 gaps | 0.995, 0.514, 0.903 s | **1.1**, 0.587, 0.67 s |

Neither has an invisible user, and the builds differ in other changes too. Seed 2 was not traced. The storm with supernodes short of CPU time passed with the forwarding. With 2,000 clients and 40 presence changes per user-hour,
`sharp-storm` kept every promise, failed none of 1,255 calls, and left out 138 of strangers to invisible users. Its amplification was 1.18.

**Cost.** A call to an offline user also sends its invite to a member, every 600 ms. A change to or from `invisible` repeats three attach requests. An owner gives its key to a
contact of which it holds no record, so a replaced device gets it until its successor publishes visibly. If two invisible users became mutual contacts while one was invisible, the
first call between them needs the directory.

A permit or a validation [showed the session too](permit-shows-invisible-session.md). The members of the user's group still know.
