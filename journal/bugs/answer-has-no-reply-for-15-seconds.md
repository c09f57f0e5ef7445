# `answer` gets no reply for 15 s under a witness permit

**Found by** an outside tester, a model. Without the directory, a call rings through the witnesses. The callee loses its network and sends `answer`, which gets `unknown_call` after 15 s.

**Cause.** `IncomingCall::answer_call` sets no deadline for the command, which waits for a confirmation or the call's end. The directory's permit bounds that to 3 s, but a witness permit lasts 15 s.

**Fix.** An answer that is unconfirmed after 4.5 s ends the call with `connection_lost`, and fails with `unknown_call`.

**Cost.** A call whose path returns between 4.5 and 15 s after the answer no longer connects.

**Test.** `OutageCommandTest.AnswerUnderAWitnessPermitMeetsTheReplyDeadline`.
