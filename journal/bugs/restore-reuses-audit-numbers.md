# `restore` reused the numbers of audit records

**Found by** an outside tester, a model. A copier that continued with `--from` got nothing, and then skipped the new records with the lost numbers: the repeated suspensions and deletions.

**Cause.** A record's number was its index in the store, which a backup takes back.

**Fix.** A number is above the previous one, and above 1,000 times the history's number. `--from` searches for it. The keys stay indexes. Only a history whose loss marker has a time does this, so an entry of 0.3 writes the same bytes as before.

**Cost.** After a `restore` or `recover`, numbers have 12 or 13 digits.

**Test.** `AdminRequestTest.RestoreReusesNoNumberOfTheAuditLog`.
