# `status` advised `recover` during a reboot, and stated a capacity that nobody had measured

**Found by.** A model, as a tester.

**Advice.** 17 s into a reboot of two of three hosts, `status` and an alert gave a `recover --accept-data-loss` command, which would have lost writes. No replica can tell a reboot
from a lost machine, and an outage can last hours, so no delay would be right. The command is now given only when every participant answers and their disks allow no plan.
While replicas are missing, the text names them and refers to the manual, and `command` is `null`. The operator of a lost machine has to look the command up.

**Capacity.** A replica that is not saturated has a placeholder of 500,000 sign-ins a second, which `status` summed and printed. A replica now reports a rate only while it is
saturated or has a `sign_in_capacity`, and the total only if each serving replica does.

**Test.** `test_recover_is_not_advised_for_missing_replicas_but_works` replaces the test that expected the command, together with
`test_status_and_metrics_give_a_recover_command_when_waiting_cannot_help`. `test_status_states_no_capacity_that_was_not_measured` and a case in `alert-rule-tests.yml` are new.

## With witnesses

Waiting now costs new calls only once the witnesses' leases end, so the command is also given for missing replicas in the leases' last hour
(`AdvisesRecoverForAMissingReplicaOnlyInTheLastHourOfTheLeases`). After their end it is withheld again: a coverage of 0 also describes a replica that has just
started, and a network without witnesses.
