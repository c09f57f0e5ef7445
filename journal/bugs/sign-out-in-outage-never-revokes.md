# A sign-out during an outage never reached the directory

**Found by** an outside tester, a model, on real processes of version 0.3.

`sign_out` succeeded while the directory was down for a second. 90 s later the account was still signed in, and a backup of the state directory
resumed without the password, and rang.

## Cause

The sign-out was one request of 4.5 s under the session's secret, and the same command erased the credentials. Only a sign-out that carried `invisible` was repeated, from memory.

## Fix

The write that erases the record stores its revocation, which is repeated until the directory confirms it: see [pending revocations](../decisions/pending-revocations.md).

If the disk takes no write and the directory does not answer, `sign_out` fails with `storage_failure`, and the process repeats both. If it exits first, the next start
is indistinguishable from one without the command, since neither the disk nor the directory has changed. No design avoids that, and the reply has said so.

**Cost.** Format 6 of the `session` file. A second synced write and a key exchange for each sign-out. On a full disk without the directory, `sign_out` now fails, although it has erased the credentials.

## Tests

`SignOutTest` in `tests/peer/revocation`. `IsRepeatedAfterAnOutage`, `IsRepeatedByTheNextProcess`, `OutlastsAKeyRotation`, `RevokesACopyThatHasResumedMeanwhile` and
`FailsIfAFullDiskCannotStoreItButErasesTheCredentials` failed before.
