# A voter with another network's key file locked sound replicas out

**Found by.** A model, as a tester.

**Symptom.** Replica 0 had another network's key file, and an empty disk or one of commit ff51f76. While it led, a sound replica
that restarted stayed out, and advised moving its data away.

**Cause.** Only a disk with an id was compared with the key file. Any other one voted, and labelled its copy of the generation with
the id of its keys.

**Fix.**

- A replica withholds its disk if a majority has the keys of one other network, and its state says to copy those. If its disk has
  the id of its own keys, it does so only once that majority serves.
- A replica whose keys are foreign to the source accepts the plan without voting, and asks no foreign generation for admission.
- A source without an id would label the generation itself. So nobody accepts its plan while a participant with other keys offers a disk.

**Test.** Both cases of `ReplicaWithForeignKeysAndAnEmptyDiskDoesNotVote`, and that of `ReplicaWithForeignKeysAndAnIntactDiskDoesNotVote`
without a network id, failed before the fix. Both cases of the tester's script hold.

**Cost.** A replica with the wrong key file counts as a faulty disk. If a majority has the same wrong key file at the first start
after the upgrade, nothing shows that, and the directory gets its id.
