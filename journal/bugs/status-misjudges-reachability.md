# `status` misjudged whether clients reach a supernode

A tester (a model) found these on real processes in network namespaces. The first two affect only `status`, its exit code and the
alerts; calls worked in each run.

| Layout | `status` | Cause |
|---|---|---|
| Two healthy supernodes with two clients, and three clients whose own firewalls pass only the directory's port | "0 supernodes: new calls fail", exit status 1 | Complaints from more IPs than a supernode has clients mark it unreachable |
| One of two or three `--supernode always` peers is behind a stateful firewall | Counts it | Its gossip opens the firewall to its auditors. Clients attach to the others, so none complains |
| The last supernode is evicted and unreachable | Counts it both as serving and as evicted | Its eviction is suspended, and an evicted address has no record for complaints |

## Fixes

| Layout | Fix | Rejected |
|---|---|---|
| Firewalled clients | A supernode reports how distant its farthest client is, and a complaint from no farther is void | Any client outweighs every complaint: one in the operator's private network proves nothing about the Internet. Only public clients count: a wholly private network has none |
| A stateful firewall | An operator-run supernode without clients asks for a replica's dial-back. It is unreachable after 30 s without one, while the others have two clients | The dial-back alone: a router may forward only UDP, and an idle network would show no supernode. A lack of clients alone: an idle, healthy supernode has none |
| A suspended eviction | The record outlasts the eviction, and the address counts only once | |

A wrong `--advertise` and an eviction now cause a warning.

**Tests.** The first two cases of `PoolStatusTest` failed before, with whole peers. They replace `ExpectedFailureFirewalledOperatorSupernodeFailsItsAudit`, which demanded one
particular mechanism. The two expected failures of `StandingTest` pass. The tester's layouts were not repeated on real processes.

## Supernodes without clients

Two cases remained. One that accepts only UDP counted as unreachable while others had clients, and a firewalled one counted while no client was attached anywhere.

**Fix.** The replica also dials back over UDP, from a new port. Once any dial-back has arrived, the lack of one counts even without clients.
`PoolStatusTest.SupernodesThatAcceptOnlyUdpCountWhileOthersHaveTheClients` and `FirewalledSupernodeDoesNotCountInANetworkWithoutClients` failed before. Neither layout was run on real processes.

**Cost.** One more datagram for each dial-back. A firewall that filters by IP alone, and not by port, admits it, so such a supernode now counts until clients complain.

**What remains.** If every supernode is firewalled and no client has tried one, all count. The directory's inputs are then the same as with healthy supernodes and replicas that may open no connection.
`ExpectedFailurePoolThatIsWhollyFirewalledAndHasNoClientsDoesNotCount` shows it.
