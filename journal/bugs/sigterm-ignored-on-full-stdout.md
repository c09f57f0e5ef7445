# SIGTERM had no effect while standard output was full

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** The peer neither hung up nor exited.

**Cause.** Its threads blocked in `write`, which the signal restarts.

**Fix.** A write waits in `poll`, together with the signal, and passes at most `PIPE_BUF` bytes. After the signal,
each stream waits 2 s in all, and then drops its output.

**Test.** Both cases of `test_sigterm_hangs_up_while_the_output_is_full` failed before the fix.

**Cost.** None.
