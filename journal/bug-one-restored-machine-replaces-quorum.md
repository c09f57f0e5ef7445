# One restored machine with an outdated `replica.toml` replaced the quorum

**Found by.** A model, as a tester. Commit ff51f76 has it too.

**Symptom.** After growth from one replica to three, the first was set up again from `init`'s files and a backup. It
formed alone, the serving two stopped, and the writes since the backup were lost.

**Cause.** `find_unlisted_member` ignored callers of a lower history than the own origin's, which `restore` had raised.

**Fix.** An origin yields to callers that its `peer_addresses` lacks, if one has a leader or they are a majority of their
count. Removed replicas are neither, so they block no intended restore. The first version also counted
replicas 3 and 4 toward a majority of three, which the long run of `RandomProceduresTest` exposed.

**Test.** `RestoredMachineWithOneAddressDoesNotReplaceTheMajority` failed before the fix. The tester's script passes.

**Limit.** If neither holds within 1 s of the start, the machine cannot tell this from the restore of a directory that
has shrunk to one replica. Its history then prevails, and the other stores move to `replaced-N`.
`ExpectedFailureIsolatedRestoredMachineDoesNotReplaceTheMajority` shows it.
