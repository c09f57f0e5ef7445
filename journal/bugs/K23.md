# A load test sometimes had an operation without an answer in 5 s

**Found by.** One failure in CI. I reproduced it in 2 of 40 runs on three cores of a loaded machine.

**Symptom.** `test_two_instances_get_correct_answers_while_the_leader_is_killed` failed. The operation was a
`list_read`.

**Cause.** The load generator sent each page of a list first to the operation's own replica, and lost 250 ms on each if
that was the dead one. A list of over 20 pages, which the test draws rarely, so missed its deadline. The directory was
not at fault.

**Fix.** The next page goes to the replica that answered, as in a real client. The test is unchanged. The other test
that once failed was never identified.

**Test.** `test_long_lists_are_read_in_time_while_a_replica_is_down` failed before the fix.

**Cost.** None.
