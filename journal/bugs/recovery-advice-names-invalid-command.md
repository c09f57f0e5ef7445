# `status` advised a command that was refused

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After an interrupted `remove-replicas` and a `restore`, the advice was `remove-replicas --keep 4`, or a `recover
--without 3 4` that replica 0 refused because it had only three addresses.

**Cause.** [The advice](pending-addition-changes-count.md) took the number of used addresses for a replica count.
`recover` checked the range of `--without` before it compared the lengths of `peer_addresses`.

**Fix.** The advice rounds down to a valid count, and `recover` compares the lengths first.

**Test.** `PreviousReplicaCountTest` and the second command of `test_recover_refuses_peer_addresses_of_different_lengths`
failed before.

**Cost.** None.
