# A device that was off undid the operator's sign-out

**Found by** an outside tester, a model, on real processes of version 0.3.

After `admin sign-out`, a stopped unattended peer got `not_signed_in` at its start, and signed in again from its account file. A suspension and a password reset gave the same code.

## Cause

The revocation kept the installation id of the last login, and a device takes its own id in a refusal for its own sign-out or later login.
The revocation also had no date, so a `sign_in` that had been given before it, and was still being retried, succeeded after it.

## Fix

The three commands carry a `LoginRevocation`, which stores a login of no installation. For a sign-out it has the proposer's log time, which refuses earlier `sign_in` commands.
A suspension [has no date](reinstated-gateway-account-stays-out.md). Nor has a reset, because its `sign_in` may be given together with it. Log entries without the field are applied as before.

**Cost.** One field of the log. A revocation that version 0.3 has applied still gives `not_signed_in`. While the log clock is not exact, a revocation has no date.

## Options

Omitting the id from every refusal of a signed-out row needs no change of the log, but tells a snapshot `superseded` after its device's own password change and sign-out.

## Tests

`SessionEndCauseTest`: the three `StoppedDeviceReports` tests and `RetriedSignInDoesNotUndoALaterSignOutByTheOperator` failed before.
One test had let a `sign_in` from before a sign-out succeed, and one had expected its voided token to refuse it. Both now expect the refusal, which a model that did not write the change has reviewed.
