# A write after an invalid `sign_in` reached another user

Suspected by a model, as a tester. `sign_in bob` was retrying, and `sign_in carl` was refused for its empty password.
A pipelined write that followed it changed bob's profile.

**Cause.** An invalid command cancels nothing, and bob's later success erased the record of the refusal. An invalid
`sign_in` of the device's current user was not recorded at all.

**Fix.** Such a refusal is compared with the user who is signing in, and lasts until the next `sign_in` or `sign_out` starts.

**Test.** `CommandOrderTest.WriteAfterAnInvalidSignInDoesNotReachAnEarlierOneThatRetries` failed without the fix. It was not
run on real processes.

**Cost.** After such a refusal, a command that waits for bob may fail with `not_signed_in` although he then signs in.
