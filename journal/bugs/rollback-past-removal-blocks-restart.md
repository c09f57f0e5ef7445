# A machine that was rolled back past `remove-replicas` blocked the next restart

**Found by.** A model, as an outside tester.

**Symptom.** Five replicas became three, and one machine returned to an earlier snapshot. It rejoined and served. At the next restart of all three it waited for the two removed
replicas, and the others for it. `check-reboot` refused both others, and `recover` advised the longer list.

**Cause.** Its `replica.toml` had five addresses. A list that is longer than the count means that an addition may have finished, and nothing ever shortened one.

**Fix.** `has_outdated_addresses`: the newest configuration has no added participant, a majority lists only the count's addresses, and one of that majority holds that configuration.
For an addition to have followed, that majority and the own disk would all be rolled back, which is no minority. A formation then waits for no further replica, and
a replica with a leader shortens its `replica.toml`. It keeps a list that it has just lengthened for a minute, because `add-replicas` tells one replica after another.
That also repairs a snapshot from during a cancelled addition, and a `remove-replicas` that missed a replica.

Recording the smaller count whatever the target, as the tester suggested, helps only once the machine has rejoined. It would still block if it returned while the others were stopped, and
`recover` would still refuse the lists.

**Test.** `models/resizing.pml` was extended first; `SHORT_LISTS_OF_ANY_AGE` and `ONE_SHORT_LIST` fail. `ReplicasRestartWithAMachineThatIsRolledBackToBeforeARemoval` and
`test_machine_rolled_back_to_before_a_removal_shortens_its_addresses`, which fails with 0.3.

**Cost.** An `add-replicas` that was interrupted after a minority is undone there after a minute. It had to be repeated anyway.

**A race that remained.** The end-to-end test failed once in CI, after ten passes. The two current replicas heard the rolled-back one before they had inspected their own disks. Its configuration was then the newest that they knew,
so they added its two addresses, and no majority had the short list any more. A replica now adds addresses only after that inspection (`MissingAddressTest`). By reading, one whose disk is empty can still take them, if it reaches no current replica.
