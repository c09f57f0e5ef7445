# `recover` fails with four running replicas at a round trip of 0.9 s (open)

**Found by.** A model, as a tester.

**Symptom.** Each replica logged `override_expired`, and the command timed out, also when repeated.

**Cause.** The command called the replicas in turn, each on a new connection of four round trips. The last got the override 10.8 s after
the first, whose copy expires after 10 s.

**Attempt.** With concurrent calls (a3144cd), the test passed and the tester's script held. That is undone for now: `test_interrupted_commands.py`
kills the command before each request of its main thread, and so no longer reached a partly sent override. That test needs a replacement as strict first.

**Test.** `test_recover_sends_the_overrides_concurrently` is expected to fail.
