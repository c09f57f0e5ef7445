# A test stopped a terminal in the middle of the ready line

**Found by.** A model that repeated the tests on overloaded cores, after CI had failed one without naming it.

**Symptom.** In 1 of 11 runs of `test_up_stops_after_a_node_has_died`, `up` did not reap the killed node within 30 s.

**Cause.** Inferred: the test stopped the terminal once it had read `"ready"`. A terminal takes the line of 3 KB in parts, and `up` watches its nodes only
after it has written all of it. A script that writes such a line was left blocked in 7 of 1,500 trials; `up` itself in none of 10 further trials.

**Fix.** The test waits for the end of that line. Its limits and assertions are unchanged.

**Cost.** None.
