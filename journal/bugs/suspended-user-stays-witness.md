# The device of a suspended or deleted account remained a witness

**Fixed** (`RevokedMemberTest`). Found by an outside tester, a model, on real processes.

## Symptom

Two members' accounts were suspended and a third's was deleted. After 180 s all three still signed ring permits for strangers, although spare peers were available. Three
faulty members can ring a replaced session, and each learns who calls whom.

## Cause

The planner replaced a member that was absent, erased, evicted or banned. It never read the member's account, and a member needs no session to answer directives.

## Fix

A role report's log entry, and then the roster, name the login under which the key was offered. The rule is about that login, so it also covers a stolen device after an
operator's sign-out, a password change or a takeover, and a name that is deleted and created again.

| The member | With a spare peer | Without |
|---|---|---|
| Its login has ended | Replaced at once | Stays |
| It is banned, or its account is suspended or deleted | Replaced at once | The roster retires, from an age of 90 s |

The last case is new for bans too: a banned member used to stay in a pool of exactly 31.

## Cost

A successor for each member that signs out, where an absence waited 10 minutes. A pool of exactly 31 has no witnesses after a ban, until another peer is eligible. Rosters
that 0.3 created name no login until a member's next role report.

Rejected: a vacant seat in the successor, which counts as erased. It would keep the coverage of such a pool, at the price of a second kind of member.
