# A held call ended if its phone ignored INFO

**Found by** a model, when an outside tester's script of a long hold got 481 for its resume. Its phone answers only OPTIONS.

**Cause.** [The probe had become an INFO](restarted-baresip-keeps-call-forever.md), and its timeout ended the call.

**Fix.** After 4 s without a response, an OPTIONS replaces it, and only that one's timeout ends the call.

**Cost.** A dead phone's call ends 4 s later.

**Test.** `test_call_of_a_phone_that_ignores_info_continues`, which failed before.
