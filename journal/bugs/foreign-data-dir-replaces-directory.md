# Another network's data_dir replaced every replica's data

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** One replica started with the `data_dir` of another network. With a higher generation number it replaced all
accounts. With an equal one, the sound replicas reported damage.

**Cause.** Nothing in `data_dir` named its network, and logs were ranked and compared by generation number.

**Fix.** The network id of [histories](../decisions/histories.md). The replica keeps the foreign files, offers an empty disk and says
why. A foreign disk of an earlier version has no id: the formation then waits and names the conflict.

**Test.** `ForeignDataTest` and `test_data_and_backup_of_another_network_are_refused` failed before the fix.

**Cost.** A new field in the generation file and the commit record.
