# A second upgrade from 0.2 fenced every replica

**Found by.** A model, as an outside tester.

**Symptom.** A directory with a signed history was downgraded to 0.2 by a `restore`, and upgraded again. Every replica stayed `fenced`, and `sign-network` changed nothing.

**Cause.** The `restore` of 0.2 starts a higher, unsigned history, and leaves the signed one in the files. The fence is right to distrust that number. But `sign-network` signed only a history under which a majority serves.

**Fix.** A fenced replica with a leader reports its history if the number is in the range of 0.2 and above the signed version. `sign-network` signs it if no replica serves, the ledger has no later one,
and those replicas are a majority of both their own count and the last signed one. The fence and its model are unchanged.

**Options.** Lifting the fence for any higher number would let a machine that was restored without the key serve.

**Cost.** The second upgrade serves from its step 5, not step 2. If 0.3 or later had run `restore` or `recover`, the number of 0.2 is lower and repeats epochs, so it is not signed: that takes a backup and a `restore`.

**Test.** `test_sign_network_signs_only_a_later_history_of_a_downgrade`.
