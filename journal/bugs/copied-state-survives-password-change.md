# A copy of the state directory survived a password change

Found by a model, as a tester. After one mistyped `change_password`, a copy of the state directory signed in despite a
later, successful change.

**Cause.** A change revokes copies by a new resume token. Its nonce is stored first, and stayed on disk after a
failure, so the copy already held the token of the next change.

**Fix.** A definite refusal and a successful resume erase the nonce. After an unknown outcome it may be the valid one,
so overwriting it could lock the device out; on a slow disk only a stored nonce can be used in time. In the first case the
next change first changes the old password to itself with that nonce, so the real change has a fresh one. In the
second it uses the nonce, and then changes the new password to itself. Keeping a list of candidates was
rejected: it has no bound, and does not help on a slow disk.

**Test.** `WriteOutcomeTest.PasswordChangeRevokesACopyFromAfter*` and
`RetriedPasswordChangeSucceedsOnASlowDiskAndRevokesACopy`.
`CopyIsRevokedAsSoonAsThePasswordHasChangedAfterALostChange` failed while both cases used the second order.

**Cost.** One more write after an unfinished change. If that write misses the command's deadline, the reply is `ok`,
since the password has changed, and the write is repeated in the background. A restart before it succeeds leaves a
copy valid that was made between the two changes: the repetition needs the password's proof, which is never stored.

**Open**, only after a `storage_failure`. If a write takes longer than a command may, the device's disk equals the copy
at the reply. So either both can resume, or neither, or the change is [always refused](slow-disk-retries-never-succeed.md).
`ExpectedFailureRetriedChangeOnASlowDiskRevokesACopyDespiteAKill` shows it.

"Neither" was tried: the retry sent a fresh nonce without waiting for its write. The test then passed, but the killed device itself got a false
`superseded` and needed the password, so it was not kept. Replying `outcome_unknown` until the second write has ended does not help: a
copy from just before the retry that gets `ok` again equals the disk.

Renaming a fresh nonce into place without a sync would survive a kill on a disk that delays only syncs. It was not built: a power loss could then leave no valid record, which is "neither" again.

## Outcome

"Neither" is now the rule, because its only defect was the false `superseded`. A refused resume carries the stored epoch, and one that is not higher than the
device's own proves that no newer login exists, so the device reports `not_signed_in`. The retry first waits for the earlier write, which stores that epoch.
It then draws a fresh nonce, gives the disk a third of the remaining time, and sends the change. The rotation in the background is deleted.

`RetriedChangeOnASlowDiskRevokesACopyDespiteAKill` was the expected failure. `RetriedChangeOnARecoveredDiskKeepsTheDeviceDespiteAKill` covers a disk that is fast again.
The remainder is a limit, by the proof above: a device whose disk equals a revoked copy needs the password.
