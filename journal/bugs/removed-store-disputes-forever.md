# After the remedy for `ReplicasDisagree`, no replica served

**Found by.** A model that repeated the tests after CI had failed one without naming it. Whether it was this one is unknown.

**Symptom.** `test_copy_of_an_unconfirmed_store_outvotes_no_other` failed in 1 of 11 runs. As the manual says, it stops all replicas, removes every
store but one, and starts them. All three then waited for a majority to confirm their digest, until the test ended after 45 s.

**Cause.** The log still held a report of a removed store that the remaining store had not applied. That store and both copies applied it after the
restart, and each remembered the mismatch for as long as it was open. The store so never served unconfirmed, and the copies never reported a digest.

**Fix.** A mismatch that a store applies while it catches up is kept for each replica. It ends when that replica shows that it has no store or only an
unconfirmed copy, or when it reports the same digest. A mismatch of an absent replica lasts, and so does one that arrives while the store is caught up:
the loss of the contradicting store does not show that the other one is sound.

**Test.** The same test now stops the remaining store first, so that it always has such reports to apply. It failed in 3 of 7 runs before the fix; in the
passing run that was read, the copies were made after their source had applied the reports.
`StoreCheckerTest` is deterministic: the two cases in which a mismatch ends failed without the fix, and the two in which it lasts failed when it was ended.

**Cost.** A store that was contradicted only before it had caught up, by one that has since been lost, serves unconfirmed, as any only store does.
