# The upgrade from 0.2 split the stores

**Found by.** A model, as an outside tester.

**Symptom.** The replicas of 0.2 were stopped one after another while users added contacts, and started with 0.3. In 5 of 6 upgrades of three replicas, each then had
another state digest, and none served until an operator discarded stores.

**Cause.** Version 0.3 advanced the presence key for every list change that grants access, also for one that 0.2 had proposed. Each replica replayed another suffix of the log.
The upgrade's fixtures had one revision in all stores, so they replayed the same entries, and agreed on the wrong result.

**Fix.** A list change of 0.2, which has no time, advances no key. [Each batch now names its rules](../decisions/log-rules.md), and a test holds those of released versions fixed.
Stores that 0.3 has already split merge their presence keys through the log, and serve again.

**Test.** `ReleasedLogTest`: 0.3's code differs from 0.2's digests at the third entry. `test_upgrade_under_load.py` opens three and five replicas of 0.2, which allowed no six,
and three and six of 0.3. The archive of split stores is what 0.3 made of the first of those; its test failed before the merge was built.

**Cost.** Replicas of 0.3 and 0.4 do not serve together, so that upgrade stops the directory for a restart. A contact who was added just before the upgrade from 0.2
gets the presence key that 0.2 would have given.
