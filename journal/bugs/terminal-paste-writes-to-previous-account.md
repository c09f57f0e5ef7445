# Over 4 KiB of pasted commands still changed the previous user's account

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** After a refused `sign_in`, 73 of 200 pasted additions went to the previous user.

**Cause.** [The fix for scripts](script-writes-to-previous-account.md) measures the unread input, and a terminal
reports at most 4,095 bytes.

**Fix.** On a terminal, a backlog of 2 KiB counts as unbounded.

**Test.** `test_text_that_is_pasted_into_a_terminal_spares_the_previous_user` failed before the fix.

**Cost.** None.
