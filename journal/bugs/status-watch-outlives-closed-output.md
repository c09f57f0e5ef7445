# `status --watch` never ended after its output had failed

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** It kept running on a full disk, and on a closed pipe with SIGPIPE ignored. Commit ff51f76 ended.

**Cause.** The loop tested `ferror(stdout)`, which nothing set since the output uses write(2).

**Fix.** `write_line` returns its error. `status` ends with its reader, and exits with status 2 on any other write error.

**Test.** The three `test_status_*` cases of `test_unread_output.py` failed before the fix.

**Cost.** None.
