# The gateway undid the operator's sign-out of an unregistered phone

**Found by** an outside tester, a model, on real processes of version 0.3.

A phone unregistered, the operator signed its account out, and the phone's next registration signed in with the password.

## Cause

The resume was refused with `not_signed_in`, as for [any device that was off](sign-out-of-stopped-device-is-undone.md). The gateway stops only for `superseded`.

## Fix

That of the directory. The gateway is unchanged.

**Cost.** None.

## Tests

`SessionEndCauseTest.StoppedDeviceReportsAnOperatorsSignOut` and `StoppedDeviceReportsASuspensionThatWasLifted` failed before.
