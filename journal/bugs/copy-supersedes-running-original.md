# A resumed copy made its running original report `superseded`

**Found by** an outside tester, a model, on real processes of version 0.3.

A copy of an unattended supernode's state directory was started for a second. The original exited with status 3, which is not restarted.

## Cause

The copy's replacement raises the login epoch. A running session took every higher epoch for a login, unless it was resuming itself.

## Fix

A resume's login tag holds the account's ownership generation, which every login raises. A session that sees its own generation ends, and resumes. The directory refuses that with `stale_state`.
The stored generation now includes the epoch floor, as the directory's does after a `restore`.

**Cost.** One resume. An unattended original signs in again, and so replaces the copy.

## Options

Resuming after any resume's tag would make a real takeover wait for a sign-in slot.

## Tests

`ResumedCopyIsNoTakeover` and `ResumedCopyIsNoTakeoverAfterAPasswordChangeAndARestart` failed before. `ResumeOfAnotherDevicesLoginIsATakeover` guards the other side.
Six tests that expected `superseded` from the original now expect `stale_state`. A model that did not write that change reviewed it.

The original still reports `superseded` if its first news is that the copy has also changed the password, or comes from witnesses, who know only that another installation holds a later epoch.
