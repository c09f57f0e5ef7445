# A replica failed to start at random if SIGCHLD was ignored

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Starts ended with "No such process", and every child's exit status read as 0.

**Cause.** The disposition survives `exec`, and the kernel then reaps children itself.

**Fix.** `main` restores the default, and a failed `waitpid` counts as a failure of the child.

**Test.** `test_exit_status_of_a_child_is_read_although_sigchld_was_ignored` failed before the fix.

**Cost.** None.
