# A `restore` made used tokens valid again

**Found by.** A model that read the manual, which stated it.

**Symptom.** A token that was used or revoked after the backup signed in, or reset the password, once more after `restore` or `recover`.

**Cause.** Its use is recorded in the account, in the part of the log that was lost.

**Fix.** The lost part may have used any token, so a new history voids all. The loss marker now has the time of the formation. A token of `issue-token` is valid only in the history
that issued it, which needs no clock. A JSON Web Token needs an `iat` over 60 s after the marker, as after a revocation, also for a name without an account. A marker that is over an hour ahead of the replica's clock
is ignored, so that a wrong clock cannot refuse every token for years. Earlier markers have no time, so an upgrade voids nothing.

**Test.** `RestoredTokenTest`, and `test_restore_voids_the_tokens_that_its_backup_holds`, which fails with 0.3.

**Cost.** Unused tokens must be issued again, and sign-ins with a JSON Web Token fail for up to 60 s after the command. The marker has 8 more bytes.

## Suspensions and deletions

These are undone like every other change of the lost period, in any design. Take a run in which an account is suspended after the backup, and one in which it is not, and destroy every disk in both.
`restore` has equal inputs, and must serve the account in the second run. A suspended device knows, but its owner need not tell. Unlike a token, an account cannot be voided wholesale.
The only remedy is a record outside the replicas, which is the operator's copy of the audit log.
