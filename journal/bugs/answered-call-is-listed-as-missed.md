# An answered call was listed as missed

**Found by** an outside tester, a model, on real processes. The caller's hang-up overtook an `answer`, or a `sign_out` followed the `answer` at once. The call was listed with `no_answer`, even if the caller had seen it connect.

**Cause.** The callee reported a reaction only for a call that had connected, and `answer` first waits for a permit. `sign_out` did not wait for that reply, as it does for every other.

**Fix.** An `answer` during the ring is a reaction, whatever its result. `sign_in` and `sign_out` wait for its reply.

**Cost.** A call whose `answer` fails is in no list. Its user has seen it.

**Tests.** `AnswerThatTheCallersHangUpOvertakesIsNotListed`, `AnswerThatSignOutFollowsSucceedsAndIsNotListed` and all eight seeds of `InboxModelTest` failed before.
