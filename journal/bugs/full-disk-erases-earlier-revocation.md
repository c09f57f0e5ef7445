# A sign-out on a full disk erased an earlier, acknowledged revocation

**Found by** an outside tester, a model, by reading the first version of [pending revocations](../decisions/pending-revocations.md).

One user's revocation was pending when the next user signed out on a full disk. After a restart, a copy resumed as the first user.

**Cause.** A full disk erases the `session` file to make room, and that file held the earlier revocation. The same reading showed that an unanswered revocation held the next user's events for up to 4.5 s.

**Fix.** A file with an earlier revocation is not erased. A sign-in's output waits at most 1 s for a revocation.

**Cost.** That second `sign_out`, which fails with `storage_failure`, leaves its credentials on the disk until a write succeeds.

**Test.** `SignOutTest.OnAFullDiskErasesNoEarlierRevocation` failed before, for each cause.
