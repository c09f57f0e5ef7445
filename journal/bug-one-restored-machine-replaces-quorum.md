# One restored machine with an outdated `replica.toml` replaced the quorum

**Found by.** A model, as a tester. Commit ff51f76 has it too.

**Symptom.** After growth from one replica to three, the first was set up again from `init`'s files and a backup. It
formed alone, the serving two stopped, and the writes since the backup were lost.

**Cause.** `find_unlisted_member` ignored callers of a lower history than the own origin's, which `restore` had raised.

**Fix.** An origin forms nothing while a caller that its `peer_addresses` lacks has a count in which the listed replicas
are a minority, unless some caller shows that it was removed. The first version required a leader or a majority of
callers. The tester lost the write again with one of the two stopped, and the long run of `RandomProceduresTest` showed
that it took replicas that were removed in two steps for a majority.

**Test.** `RestoredMachineWithOneAddressDoesNotReplaceTheMajority` and `ReplicasThatWereRemovedInTwoStepsBlockNoRestore`
each failed before its fix. The tester's script passes.

**Cost.** A replica that missed its removal, and still runs, blocks the restore of a single replica. The state says to
stop it.

**Limit.** If nobody calls within 1 s of the start, the machine cannot tell this from the restore of a directory that
has shrunk to one replica. Its history then prevails, and the other stores move to `replaced-N`.
`ExpectedFailureIsolatedRestoredMachineDoesNotReplaceTheMajority` shows it.
