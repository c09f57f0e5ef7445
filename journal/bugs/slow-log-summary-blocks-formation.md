# A log summary that took over 10 s blocked every formation

**Found by.** A model, as a tester, by reading. It was reproduced in the simulated tier only.

**Symptom.** The replicas report `log_comparison_failed`, and wait for each other.

**Cause.** Each participant fetches 4 bytes for each entry of the source's log, with a fixed timeout. By calculation, the
200,000 entries that are kept for an absent replica need 640 kbit/s.

**Fix.** The timeout doubles after each expiry, up to 80 s. A relay uses its caller's deadline. A timeout that follows the
size was rejected, because a source that fails would always cost that long.

**Test.** `FormationWaitsForASlowLogSummary` failed before the fix.

**Cost.** After such expiries, a source that fails, or a shutdown, can wait for up to 80 s.
