# A repeated `add-replicas` skipped a replica that had joined

**Found by.** A model, as an outside tester, who saw it once.

**Symptom.** Three replicas were to become five, and one of the two started. The command was repeated for four. The joined replica kept the target of five, so the count stayed at three.

**Cause.** The command told only the replicas of the committed count.

**Fix.** It tells every replica of the new count that answers.

**Test.** `test_repeated_addition_corrects_the_list_of_a_replica_that_has_joined` fails with 0.3.

**Cost.** None.
