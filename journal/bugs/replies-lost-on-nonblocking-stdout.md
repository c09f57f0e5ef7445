# Replies were dropped on a non-blocking standard output

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Of 1,000 replies, about 165 arrived, and nothing reported it.

**Cause.** stdio discards a line at EAGAIN, and the results were ignored.

**Fix.** `console/output.cpp` polls and writes until the text is out, also for prompts and warnings. Another error
than EPIPE gives a warning.

**Test.** `test_no_reply_is_lost_on_a_non_blocking_output` failed before the fix.

**Cost.** One `poll` for each line.
