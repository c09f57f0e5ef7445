# A rotation activated the seed of an abandoned one

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After a `begin` that was never continued, a whole rotation made that `next_seed` current, although a
leaked key file could hold it.

**Cause.** `begin` kept an existing `next_seed`, to be repeatable.

**Fix.** `begin` always draws a seed. Nothing has been issued under the earlier one. After a leak between `activate`
and `finish`, `begin` refuses until that rotation is finished, so a second one follows.

**Test.** `test_rotation_retires_the_seed_of_an_abandoned_one` failed before the fix.

**Cost.** None.
