# A supernode was listed at an address that no client reached

**Found by** a model, as a tester. A peer with `--supernode always` on a replica's host was listed as 127.0.1.1. Every call failed, and `status` was healthy.

**Cause.** The directory listed the source of the role report. That is wrong wherever replicas see another address than clients do.

**Fix.** `--advertise` names the address. A report from a public source must return a token that a replica sent there, or any account could aim clients at a third party.
A private or loopback source needs none: it is in the operator's network, and a router without hairpinning would never deliver the token.

Without the option, [complaints and audits](../decisions/supernode-standing.md) find the supernode, and `status` names the remedy. Before any client has tried, `status` knows only that
a loopback address is useless to whoever reaches the replica by another.

**Tests.** `test_addresses.py`; `StandingTest.SupernodeThatTwoClientsCannotReachDoesNotCountUntilItHasClients`.
