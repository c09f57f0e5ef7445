# After `recover`, three serving replicas of five committed on two

**Found by.** A model, from the exemption of such generations in the simulated tier's check of each commit.

**Symptom.** After `recover` with one or two of five replicas, and the return of a third, writes were acknowledged on two
disks until the leader had added the placeholder. If the third failed first, that lasted for as long as it was away.

**Cause.** The placeholder was added after the third promotion, and only while three voters ran.

**Fix.** `plan_promotion_step` adds it before that promotion.

While fewer than a majority have returned, writes are on a minority. That is the purpose of `recover`, and the excluded
disks count as faulty meanwhile. The exemption is replaced by the exact rule: each commit is on a majority of the count, or
on as many replicas as have ever voted in that generation.

**Test.** Both cases of `RecoveredMinorityTest` failed before the fix, and so did seeds 19, 33 and 59 of `RandomProceduresTest`.

**Cost.** The third replica votes one commit later, and from then on all three are needed, as for any last three of five.
