# A pause of the second voter stopped a growing directory

Found by a model, as a tester. It was a regression: replica 0 gave up its member although too few replicas ran for a formation.
[The entry of the related fix](leaving-replica-crash-stops-directory.md) has the correction and its cost.

**Test.** `FirstReplicaKeepsItsVoteWhileNoFormationCouldFollow` failed before the fix.
