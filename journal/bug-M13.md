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

**Fix.** Only mutual contacts ring an invisible user; others get the offline result with the same timing. That user
publishes no record, and the directory withholds its hint, epoch and takeover notices from others. Call routers answer `not_attached` and still forward
the invite, to which the client replies only for a mutual contact; so no token is needed, and the rule holds without a quorum. An invisible caller proves its dial
to the callee's permit request with a tag in the invite. A call to an invisible user needs the directory's hint, which its client updates after each change of attachments.
For such a call to work without the directory, witnesses would need the invisible flag, proof that the caller is a mutual contact, and the callee's
supernodes, and would have to answer everyone else as for a user who has signed out.

**Checker.** A dial is left out only if the history shows an acknowledged `invisible` and two users who were never mutual contacts. Its ring violates
`no_stale_ring`. Earlier histories lack the flag `is_imported_stranger`, so their results stand. Probers are strangers, so invisible users are not probed.

**Tests.** `InvisibleCalleeTest`, and `UnexpectedInputTest.LookupOfABlockedAccountMissesAnInvisibleUser`, which was an expected failure.
The restrictions of `validate_session` and of takeover notices have no test of their own.

**Remains.** A mutual contact learns of the session from a ring, and the user's own supernodes know it. The directory withholds nothing until it has stored the choice.

An invisible user was also `online` after a sign-in on a new device. That is [fixed](presence-with-the-account.md).
