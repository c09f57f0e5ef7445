# `sign-network` took another network's replicas for its own

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** A list with only the address of another network's replica was signed, and running clients lost the
directory.

**Cause.** [The check of a changed list](mistyped-address-strands-peers.md) accepted any status reply, which named
no network.

**Fix.** The reply ends with the network id, which the check compares. `status` cannot, because the id derives from the
key file. My first attempt verified the replica's signed configuration instead, which a new network does not have.

**Test.** `test_list_of_another_network_is_not_signed` failed before the fix.

**Cost.** 8 bytes in the status reply, which earlier versions ignore.
