# On a full disk, `sign_out` was undone by the next start

Found by a model, as a tester. `sign_out` replied `ok`, and the next start resumed the session.

**Cause.** Erasing the secret needed a new file, and its failure was ignored.

**Fix.** The file is unlinked. The reply is `ok` only if that is durable or the directory has revoked the device;
otherwise it is `storage_failure`, and the command can be repeated.

**Test.** `SessionEndTest.SignOutOnAFullDiskLasts`, `SignOutThatNeitherDiskNorDirectoryConfirmsFailsAndCanBeRepeated`,
`StateSync.EmptyRecordNeedsNoNewFile`.

**Cost.** A signed-out device forgets its nearest replica and its preferred protocol at a restart.
