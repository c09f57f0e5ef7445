# Below the minimum version, a password change left the old certificate valid

**Found by** an outside tester, a model, on real processes of version 0.3.

A running session below the minimum version changed its password. The login epoch did not rise, and a snapshot of its state directory still rang a contact.

## Cause

The replacement of the certificate is a resume, and the minimum version refused it.

## Fix

A process that has had a grant states the exempt version in its resumes, because a running session continues below the minimum. Clients state their own version anyway.
If the process stops first, [the certificate expires](snapshot-dials-after-password-change.md).

**Cost.** Such a process also resumes after a `restore`, where it was refused.

## Options

Refusing `change_password` lets a policy refuse a revocation. Exempting every replacement at the directory lets any copied state directory start below the minimum.

## Tests

`MinimumVersionTest.PasswordChangeOfARunningSessionReplacesItsCertificate` failed before.
