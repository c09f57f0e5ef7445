# The harness's read-back destroyed witnesses

**Found by** a model, in a simulated scenario with 240 account changes a user-hour and 10% eligible peers. Three seeds were invalid, because too many writes were never read back.

**Cause.** A host that has created an account erases its state in the read-back, and signs in as that account. That erased 13 of a roster's 31 witnesses within a second, a fault which no event stated.
The other hosts' password sign-ins then waited for the witnesses' leases, for longer than the read-back lasts.

**Fix.** Only hosts that are not eligible create accounts. An eligible one updates its profile instead. No check changed.

**Cost.** This changes the workload of every scenario: no supernode or witness runs `create_account`, or is erased in the read-back. `lose_state_fraction` still erases them in the measured period.

**Test.** None of its own, and the three seeds were not repeated for this entry.
