# `sign-network` took another network's replicas for its own

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** A list with only the address of another network's replica was signed, and running clients lost the
directory.

**Cause.** [The check of a changed list](bug-mistyped-address-strands-peers.md) accepted any status reply, which names
no network.

**Fix.** The check fetches each replica's signed configuration, and verifies it with this network's signing key. A
network of 0.1 that has never been signed has none, and still counts. `status` does not verify it.

**Test.** `test_list_of_another_network_is_not_signed` failed before the fix.

**Cost.** None.
