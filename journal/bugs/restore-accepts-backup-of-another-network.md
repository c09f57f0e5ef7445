# restore accepted another network's backup

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A staging backup was restored on production, where staging's passwords then signed in.

**Cause.** A backup did not name its network.

**Fix.** It carries the network id, and `restore` refuses another. `--allow-other-network` is for an operator who has
lost the keys. A backup of an earlier version has no id, and is accepted.

**Test.** `test_data_and_backup_of_another_network_are_refused` failed before the fix.

**Cost.** That option, where the keys are lost.
