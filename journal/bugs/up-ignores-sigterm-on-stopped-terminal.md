# `up` ignored SIGTERM after a node had died while its terminal was stopped

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** `up` and its nodes ran until the output continued.

**Cause.** It reported the node with a blocking `fprintf`.

**Fix.** It uses the log, which drops what is not read. A fatal error of any command still waits for its reader, until a
repeated signal.

**Test.** `test_up_stops_after_a_node_has_died` failed before the fix.

**Cost.** None.
