# `restore` and `recover` count added replicas that never started

**Found by.** A model, as a tester.

**Symptom.** `add-replicas` named two more replicas for three, and they never started. No write was lost.

- `recover` raised the count to five without saying so. One crash then stopped the three machines.
- After `restore`, or the upgrade from ff51f76, the three waited for the two. `status` advised only that `recover`.

**Cause.** A forced formation and a restored disk take the count from `peer_addresses`. ff51f76 wrote no
`used-address-count`, and without it three disks look like disks that were rolled back past a completed addition.

**Failed attempt.** Both places used `used-address-count`. The two expected failures below then passed. But the count is part
of the plan, and a replaced machine lacks the file. Two replicas then computed different plans, so not even `recover` ended the
outage: `RecoveryProceedsIfTheUsedAddressCountsDiffer` failed. Agreeing on the count through the offers or the override is
a new formation rule, which the spin models do not cover; it was not tried. A count that is too low loses writes, and one that
is too high only waits.

**Fix of the advice.** The rules are unchanged.

- If it waits for a replica beyond the previous count, `status` says to shorten `peer_addresses`, provided that no added replica
  has ever started. The count cannot have risen then, which only the operator knows.
- `status`, the alert and `recover` say that the recovery raises the count, and give the `remove-replicas` command that undoes it.
- The changelog's first upgrade step finishes or cancels the addition.

**Test.** `test_status_says_how_to_cancel_an_addition_that_blocks_a_restore` and
`test_recover_during_an_addition_says_how_to_return_to_the_count` follow the advice, and failed before. The tester's three cases,
extended to follow it, each ended with a count of three that survived a crash. So did a cancellation at ff51f76 before the upgrade.

**Open.** The operator has to take that step: `ExpectedFailureRestoreDoesNotWaitForAPendingAddition` and
`ExpectedFailureRecoveryDuringAPendingAdditionKeepsTheCount`. After a `restore` on a machine without `used-address-count`,
that replica does not know the previous count, and gives neither hint.

**Cost.** Longer messages. The status datagram has no new field.

## Outcome

`restore` and `recover` now leave out the addresses that no stored configuration has used, and write that count into the origin or the override.
Both expected failures are ordinary tests, and `test_restore_during_a_pending_addition_keeps_the_count` and
`test_recover_during_a_pending_addition_keeps_the_count` run the commands. A machine that has lost its `runtime_dir` too counts every address.
