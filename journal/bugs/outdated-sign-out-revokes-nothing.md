# Below the minimum version, a sign-out did not tell the directory

**Found by** an outside tester, a model, on real processes of version 0.3.

After `upgrade_required`, `sign_out` replied `ok`. The account stayed signed in, and an upgraded copy of the state directory resumed.

## Cause

The refusal had ended the restored session, and only a session could send a sign-out.

## Fix

[Pending revocations](../decisions/pending-revocations.md) need no session, and the minimum version does not apply to them.

**Cost.** None beyond that mechanism's.

## Tests

`SignOutTest.IsNotRefusedBelowTheMinimumVersion` failed before.
