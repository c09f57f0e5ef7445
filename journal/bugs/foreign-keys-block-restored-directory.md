# After a restore, one replica with another network's keys blocked the formation

**Found by.** A model, as a tester.

**Symptom.** All three replicas were restored, and one had another network's key file. None served, and each message misled: the
sound replicas "waited" for each other, `status` reported damaged disks, and the third was told to move its good data away.

| Cause | Fix |
|---|---|
| Without a log, or under an override, a replica checked the plan against the id of its own keys, so it took the source for foreign | It uses the source's id. Under an override, only a replica that withholds its disk does |
| A replica that had accepted a plan kept its previous state | It names a replica that has not accepted |
| A mismatch of keys and data always blamed the data | If another replica has the keys of that data, it says to copy them |
| `status` and `DirectoryBlocked` called every refused plan a loss of disks | They name both possibilities, and refer to `state` first. Sending the cause itself would need a field in the status datagram |

Reading that check showed a loss. A foreign `data_dir` together with its keys is not withheld, and its history number abandoned
the other disks if they had no network id yet. A source of another network now abandons nothing.

**Test.** The three cases of `ForeignKeysTest`, `StateNamesTheReplicaThatHasNotAcceptedThePlan` and
`ForeignDiskWithItsKeysReplacesNoDiskOfAnEarlierVersion` failed before the fix. The loss was shown only in the simulated tier.
The tester's script holds.

**Cost.** The label `cause` has a new text.
