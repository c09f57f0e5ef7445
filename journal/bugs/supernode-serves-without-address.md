# A peer served with the address 0.0.0.0:0, and `simulate` hung

**Found by.** A loop of the whole suite.

**Symptom.** On one commit, the simulation of the mutant `undated_retry` never ended. Any change of timing could bring or
hide that.

**Cause.** Two bugs. Requests for dial-backs prove a peer reachable even before the directory has answered its first report,
which names its public address. If the pool was short, it then served with no address: it joined the presence index under
none, and stopped without a handover at the first answer. A member answered its ping with a datagram to port 0. The simulator
uses that port for messages between its hosts, decoded the datagram as one, and looped on a host index that does not exist.

**Fix.** A request is evidence only once the address is known. A check at the start of the service was not enough: the early
verdict also overwrote the stored one, and the peer then stayed a client. The simulator drops a datagram to port 0, as a
kernel does.

**Test.** `FirewallTest.ReachablePeerServesOnlyOnceTheDirectoryHasReportedItsAddress` and
`WorldTest.DatagramOfAPeerNeverArrivesAsAHostMessage` failed before. The first bug was seen only in simulation.

**Cost.** A peer that loses the directory between its sign-in and its first report does not serve until the directory
answers.
