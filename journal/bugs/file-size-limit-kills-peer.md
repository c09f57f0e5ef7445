# A peer died when its recording reached the file size limit

**Found by.** A model, as a tester.

**Symptom.** Under `ulimit -f`, a peer with `--audio-output` was killed during its call.

**Cause.** The default action of SIGXFSZ ends the process. The unit test of a failing recording ignored that signal, and
the program did not.

**Fix.** `main` ignores it, for every command, so the write fails with EFBIG. The library changes no signal of its host.

**Test.** `test_call_survives_the_file_size_limit_of_its_recording` failed before the fix.

**Cost.** None.
