# `status` can misjudge whether clients reach a supernode

Open. A tester (a model) found these on real processes in network namespaces. The first two affect only `status`, its exit code and the
alerts; calls worked in each run.

| Layout | `status` | Cause |
|---|---|---|
| Two healthy supernodes with two clients, and three clients whose own firewalls pass only the directory's port | "0 supernodes: new calls fail", exit status 1 | Complaints from more IPs than a supernode has clients mark it unreachable |
| One of two or three `--supernode always` peers is behind a stateful firewall | Counts it | Its gossip opens the firewall to its auditors. Clients attach to the others, so none complains |
| The last supernode is evicted and unreachable | Counts it both as serving and as evicted | Its eviction is suspended, and an evicted address has no record for complaints |

The tests of the first two are `StandingTest.ExpectedFailureSupernodeWithClientsCountsAlthoughMoreClientsAreFirewalled` and
`FirewallTest.ExpectedFailureFirewalledOperatorSupernodeFailsItsAudit`; that of the third is `StandingTest.ExpectedFailureUnreachableSupernodeWithASuspendedEvictionDoesNotCount`.

## Why it is open

A supernode in the operator's private network may have a few clients there, so one client cannot outweigh every complaint. Counts alone
do not separate that layout from the first one here. The directory would need to know whether the attached clients come from public addresses.

The second needs a probe from an address that the supernode has never contacted, such as a replica's dial-back on a new TCP connection, with its
result in the log. The third needs records that outlast an eviction. None of these has been tried.

**Also open, without a test.** A wrong host or port in `--advertise` is accepted. The peer then never serves, and prints no cause. Nor does an evicted one.
