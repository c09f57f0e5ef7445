# Default peers elected no supernode when most were behind firewalls

**Found by** a model tester: of 150 peers with the default options, six were public, and after 90 s none served.
The harness [hid it](K36.md).

**Cause.** A dial-back needs an intermediary and a dialer that both accept a new link, and the verdict needed two
arrivals in one round. Without a supernode, both come from the directory's sample of clients, of which 4% were
reachable. Each failed round doubled the wait.

**Fix.**

- The request of a stranger that tries this peer as its intermediary is evidence too. The firewalled peers' own
  rounds so find the public ones. The two witnesses may come in different rounds.
- Supernodes are preferred as intermediaries and dialers.
- The intermediary reports that the dialer took the request (`is_dialed`, a new field). Only such a dial-back counts
  as missing, since a firewalled dialer never gets the request.
- Four missing dial-backs make an unproven peer unreachable. It stores that, and tests again after 10 to 30 minutes,
  so the restarted peers behind NATs add no tests and no role reports to a storm.
- A peer that cannot be tested and has no attachment serves after 20 s even if the directory lists a supernode, which
  may be firewalled itself. An untested one without clients leaves after a minute if another is listed.

At first no request counted if this peer had contacted its IP, since a symmetric NAT changes the port. In `swarm`, all
peers of a machine share one, and one run elected nobody. A request now names the address that the directory lists
(`sender`, a new field), and counts if it comes from there; `ReachablePeersAreElectedAlthoughAllPeersShareTwoIps`
failed without that.

**Tests.** In `FirewallTest`, `FewReachablePeersAreElectedWithoutAnyOperatorRunSupernode`,
`SingleReachablePeerIsElectedAndKeepsItsRole`, `RestartOfAnUnreachablePeerAddsNoTestToAStorm` and
`ReachablePeerServesAlthoughAFirewalledOneIsListed` failed without the fix.

**Cost.** A peer whose firewall is opened, or that restarts at a public address, is a candidate up to 30 minutes later.
An intermediary of commit ff51f76 sends no `is_dialed`, so a round through it can prove a peer reachable, but not
unreachable.
