# `recover` failed with four running replicas at a round trip of 0.9 s

**Found by.** A model, as a tester.

**Symptom.** Each replica logged `override_expired`, and the command timed out, also when repeated.

**Cause.** The command called the replicas in turn, each on a new connection of four round trips. The last got the override 10.8 s after
the first, whose copy expires after 10 s.

**Fix.** The calls are concurrent, so they end within 5 s of each other for any number of replicas.

The same change (a3144cd) was undone once. `test_recover` of `test_interrupted_commands.py` killed the command before each request of its
main thread, and so no longer reached a partly sent override. A proxy now keeps the override from each non-empty subset of the two
replicas until the kill. That covers both earlier cases, and the new one in which only the second replica has it.

**Test.** `test_recover_sends_the_overrides_concurrently` failed before the fix. The tester's script now holds (31 s and 34 s, two runs).

**Cost.** If one replica refuses, those with higher indexes now get the override too. It expires there as on the others.
