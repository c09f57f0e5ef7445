# A `call` behind a retrying `sign_in` fails without a `cause`

**Found by** an outside tester, a model. Without the directory, a new device's `sign_in` retries. A `call` then fails with `unavailable`, and the reply has no `cause`.

**Cause.** `CommandQueue::check_start` fails the expired command with `make_wait_timeout_error`. Only `OutgoingCall::describe_failure` sets a cause.

**Fix.** The queue gives an expired `call` the cause `directory_unavailable` during a sign-in, and otherwise `timeout`.

**Test.** `OutageCommandTest.CallBehindARetryingSignInFailsWithACause`.
