# The restart that upgraded a firewalled peer made it a supernode

Found by a model, as a tester. The uptime history of commit ff51f76 has no address, so the peer took its firewall's open flows
for reachability. [The entry of the first report](firewalled-supernode.md) has the fix and its cost.

**Test.** `FirewallTest.FlowsOfARunThatStoredNoAddressDoNotPassTheTest` failed before the fix.
