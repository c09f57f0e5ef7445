# List reads behind a `sign_in` were answered after 9 s

Found by a model, as a tester. An offline device with 5,000 contacts got `sign_in`, and then 1,000 `list_contacts`.

**Cause.** [The limit](overlapping-list-reads-answer-late.md) counted only started commands. These started at their
deadlines and ended at once, so it never applied.

**Fix.** Commands that have waited for half their timeout share a token bucket of the same size. Each is charged the
list's size at the previous command, so that a refusal reads no file.

**Test.** `LongListTest.ReadsThatWaitForASignInAreLimitedToo` failed without the fix. The tester's script holds.

**Cost.** The excess gets `limit_exceeded` only at its deadline.
