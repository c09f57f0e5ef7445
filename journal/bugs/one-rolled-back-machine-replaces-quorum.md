# A rolled-back machine replaced the running quorum

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After a change from 1 to 3 replicas, a machine that was restored with its old `replica.toml` formed a
generation alone, and the sound voters stopped for it. After a change from 3 to 5, two such machines overwrote the three
sound stores.

**Cause.** A voter yielded to any generation with a leader and a number at least its own.

**Fix.** By the rule of [histories](../decisions/histories.md), sound replicas ignore a generation that lacks their entries, and keep
their data. Their status requests tell the stale machine of them, so it does not form, or stops. [K1](K1.md)
remains.

**Test.** `RolledBackMachineDoesNotFormBesideTheQuorum`, `ForkOfAnIsolatedMachineStopsOnContactAndReplacesNothing`,
`TwoRolledBackMachinesDoNotReplaceThreeDisks` and `test_rolled_back_machine_does_not_serve_beside_the_quorum` failed
before the fix.

**Cost.** A formation of under three replicas waits until 1 s after the start. The operator has to update
`peer_addresses` on the stale machine.
