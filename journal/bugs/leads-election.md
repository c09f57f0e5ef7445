# Suspected faults of the election

A model listed these from reading commit ff51f76. Each test ran against that election and the present one.

| Suspicion | Test | Outcome |
|---|---|---|
| Firewalled dialers demote a reachable peer | `FirewallTest.FirewalledDialersDoNotDemoteAReachablePeer` | Not reproduced: it passes with both. A dial-back now counts as missing [only if the dialer took the request](firewalled-dial-back.md). |
| False gossip demotes healthy supernodes | `FalseGossipTest.FalseLoadsDemoteNoSupernodeThatIsNeeded` | Reproduced and [fixed](one-account-fills-pool-view.md) |
| Peers behind a NAT report every second while the pool is empty | `FirewallTest.FirewalledPeersDoNotPollTheDirectoryWhileThePoolIsEmpty` | Reproduced and fixed: only a peer that is reachable, or that cannot be tested, polls |
