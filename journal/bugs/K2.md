# A voter took the leader's database unverified

A model noted this limit while it designed the [verification of the log](../decisions/log-integrity.md). A tester then reproduced it:
[that entry](damaged-database-spreads-to-voter.md) has the cause, the fix, the test and the cost.
