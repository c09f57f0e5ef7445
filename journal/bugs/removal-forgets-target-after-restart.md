# `remove-replicas` timed out after a remaining replica restarted

**Found by.** A model, as a tester.

**Symptom.** The command waited for two minutes, and asked to be repeated, which worked.

**Cause.** The target count is only in memory. A replica that restarts takes the number of its peer addresses, which the
command shortens last.

**Fix.** While it waits, the command repeats its request to each replica whose target is that number again. Storing the
target was rejected: a removal that the operator has abandoned would resume at any later time.

**Test.** `test_removal_continues_after_a_remaining_replica_restarts` failed before the fix.

**Cost.** None.
