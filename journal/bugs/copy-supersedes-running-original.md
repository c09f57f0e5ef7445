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

## News from witnesses

A floor names an installation, and witnesses report a takeover if that is not the asking device's. A replacement named its own, the copy's. It now names the one whose certificate it revokes, under the log rules of 0.4.
`OriginalOfAResumedCopyIsNotSuperseded` was written after that change, and not seen to fail.

## What remains

The original reports `superseded` if its first news is that the copy has also changed the password: `ExpectedFailureCopyThatHasChangedThePasswordIsNoTakeover`. The row then has another owner, installation and generation, as after a login.
Telling the two apart takes the installation of the login beside that of the last replacement, in the store, in refusals and in notices. That was not built: the original needs the new password either way.
