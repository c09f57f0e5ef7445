# A switch of users that a full disk had refused signed the previous user out at a kill

**Found by** an outside tester, a model, on real processes, in the first version of [pending revocations](../decisions/pending-revocations.md).

`sign_in` failed with `storage_failure`, the disk recovered, and the device was killed before the retry. Neither user was signed in.

**Cause.** The provisional record stayed in memory for the retry, and an unrelated write of the file stored it.

**Fix.** A provisional record whose write fails before its deadline is abandoned at once. One that is only late stays, so that a retry on a slow disk can succeed.

**Cost.** One more write.

**Test.** `SignOutTest.UserSwitchThatAFullDiskHasRefusedIsInNoLaterWrite` failed before.
