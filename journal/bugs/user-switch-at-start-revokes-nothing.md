# Another user's sign-in before the resume left the previous login valid

**Found by** an outside tester, a model, on real processes of version 0.3.

A script wrote `sign_in bob` right after the start of ann's device. Her account stayed signed in, and a copy of the state directory resumed as her.

## Cause

The previous user was signed out only through an active session, and the `sign_in` had ended the restored one. A kill between the two writes of the sign-in had the same effect.

## Fix

Both writes of a sign-in hold the [pending revocation](../decisions/pending-revocations.md) of the record that they replace. A refused sign-in writes the previous record again, without it.

**Cost.** One more request and synced write before the reply to a switch of users. The first version replied before them, and `RecordScopeTest` found the previous user's id on the disk.

## Options

Letting `sign_in` wait for the resume, as `sign_out` did for 2 s, fails whenever the resume is slow or refused.

## Tests

`UserSwitchBeforeTheResumeRevokesThePreviousUser` and `UserSwitchThatIsKilledAfterItsFirstWriteRevokesThePreviousUser` failed before. `RefusedUserSwitchRevokesNothing` guards the other side.
