# Witnesses that lose their state block password sign-ins

**Fixed for machines that keep their id, path and account** (`ErasedMemberTest`). [Short leases](../decisions/short-leases.md) bound the wait for up to 16 members
that vanish without those (`LateRetirementTest`, `ShortLeaseTest`). **Open** for more: `RosterTest.ExpectedFailureUsersSignInWithinTenMinutesAfterSeventeenMembersVanish`.

## Problem

A fence and a retirement each need 21 of a roster's 31 members. A peer that loses its state directory loses its witness key, and nobody can tell that from a
member that is cut off and still signs. So 11 such members block their shard's password sign-ins until the lease wait ends, 3 h 35 min later. Each peer that has lost its state needs exactly such a sign-in.

A storm that restarts 30% of the peers and erases the state of all of them takes 11 or more members from 31% of the rosters. Unless the directory retires the roster first, that violates `storm_recovery`,
which version 0.2 kept. With the 5% of the shipped scenarios, the chance is below 10^-11.

## What was done

`sharp-storm` with `lose_state = true`, 2,500 online, 30% in 60 s:

| The roster is replaced | Seeds 103 to 106 |
|---|---|
| Once six members have been absent for 10 s, at most every 30 s; it retires 20 s after its successor's lease | Two violate the promise. In a third, takeovers wait up to 129 s |
| Once four are absent, at most every 10 s; it retires after 10 s | One violates it. In the others they wait at most 12 s |

The second runs, with erasures. These are the seeds on which the problem was found. Detection takes up to 8 s and a replacement about 15 s, so no such rule helps in a storm of a few seconds.

Since 410462ed, those 10 s grow with the pool above 5,000 supernodes, to 90 s from 45,000. A fence needs 21 members of the predecessor until it retires, so the 11 members then have 80 s more in which to vanish.
That follows from the code, and was not simulated.

## Erasures

Only the member's owner can know that its key is gone, and the owner could acknowledge anything with that key. So its word costs no new trust. A role report names a hash of the machine id, the path and the
user. A password sign-in repeats it if that state directory, which the process has locked, has no witness record. The directory takes that before it refuses the sign-in, unless another login has followed the challenge.
One witness wait after the log entry, the member counts for fences and retirements, but only while it is absent.

The hash travels inside the encrypted, password-proved request, so it needs no key pair of its own. `fences.pml` passes with `-DERASURES`. It fails without the wait (`NO_ERASURE_WAIT`), and if a false
statement exceeds the budget of faulty members (`EXTRA_FALSE_ERASURE`). Retirements are not modelled separately. False statements can be correlated: an update that leaves the state volumes of many members unmounted
for one start, with their passwords entered meanwhile.

Seed 103 then keeps every promise, and its longest takeover takes 2.4 s. With a window of 2 s it does too: 44% of the takeovers wait over 5 s, the longest 34 s.

## Options that were not built

- **Retire a roster without a successor** at eight absent members. If the directory then fails, as in `shared-patch`, the shard has no witnesses for the whole outage.
- **Count a member as retired when its account signs in from its address on a new installation.** The harness keeps addresses, but a real peer chooses a new port when it loses its state. By IP alone,
  a user's second device at home would retire a member that is only switched off. That spends the budget of two faulty members on a common event.
- **A shorter lease** shortens the outage that calls survive by as much.

`cedarline admin end-lease-wait` ends the wait at once, and `TakeoversBlocked` fires after 5 minutes.
