# Cached password hashes were freed without being zeroed

**Found by** a model that [reviewed the change](../decisions/sign-in-waves.md#the-other-commits).

**Fix.** `LateHashCache` keeps the hashes, and the digests of their passwords, in one array that it zeroes when they expire and at its destruction.

The copies that a command in progress makes of its password and its proof are still not all zeroed.

**Test.** `LateHashCache.LeavesNoSecretInItsMemory`. It tests the new class, so it was never seen to fail on the old code.
