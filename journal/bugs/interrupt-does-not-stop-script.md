# A signal did not stop the console's script

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After Ctrl-C, `peer < script` ran every buffered command, for minutes.

**Cause.** The console looked at the signal only when it needed more input.

**Fix.** It stops before the next line, and prints the replies of the open commands. The JSON interface still answers
what was written before the signal, because its requests overlap and end within 5 s.

**Test.** `test_interrupt_stops_a_script_after_its_open_command` failed before the fix.

**Cost.** None.
