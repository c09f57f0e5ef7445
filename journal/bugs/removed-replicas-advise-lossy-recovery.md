# After a removal, status and recover promised no loss

**Found by.** A model, as a tester.

**Symptom.** After `remove-replicas --keep 1` and a crash of replica 0, the removed replicas advised a `recover` that
"loses no acknowledged write". It lost 6 to 10 of 10.

**Cause.** The advice took the replica count from the length of `peer_addresses`.

**Fix.** `count_guaranteed_copies` derives the bound from the committed count and the participants that have a log. A
removed replica gives no advice; after its restart, it says that writes are lost. `status` prefers a member's advice.

**Test.** `test_removed_replicas_do_not_say_that_recover_loses_nothing` fails at ff51f76. The tester's script passes.

**Cost.** One more byte in the status reply. For a replica of ff51f76, `status` states the worst case.
