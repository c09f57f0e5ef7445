# A supernode behind a NAT locked new clients out

**Found by** a model, as a tester. A peer behind a cone NAT started first and served untested. The only public peer attached to it. Two
newcomers never attached, and all 23 calls in 154 s failed with `unreachable`. Commit ff51f76 does the same.

**Cause.** The supernode's uplink probes open its NAT to the directory's partners, so the public peer was attached, and had no stranger to test it. It
[serves for a client that keeps asking](firewalled-peers-displace-only-reachable-peer.md), but a new client knew only the listed supernode.

**Fix.** A client sets `SupernodeRequest.needs_partners` once it has been detached for 20 s, while the directory kept listing a supernode of its
location hint in a pool of at most 8, and none of the hint answered. It adds the partners to its cache, behind the supernodes. No rule of the election changed.
An answer, even a refusal, an empty or replaced pool, and a failed request each restart the 20 s. An older replica ignores the field.

Not tried: an untestable peer could serve while its attachments are untested too. [A similar rule](small-pool-stays-small.md) let firewalled
peers serve beside a working supernode.

**Tests.** `OnlyReachablePeerServesNewClientsThatReachNoListedSupernode` failed before, for all three start times.
`ClientsThatAFullPoolRefusesAskNoPartner` guards the limit of the change.

| Case | Before | After |
|---|---|---|
| The tester's script, time to the first call | None in 154 s | 53 s |
| Its variants with a firewall, `--supernode never` or a restart, one run each | None, by the tester's report | 36 to 59 s |
| The script with `--relay-only` or UDP-blocked clients, one run each | Unattached for 6 minutes, by the report | 40 and 46 s |
| Simulation of 1 to 7 firewalled eligible peers and 1 to 10 clients, 160 runs, time until all attach | Not run | At most 59 s |

**Cost.** A client that is cut off from all of a small tested pool, but not from the directory, also asks the partners, and can so promote
a few. Up to 8 partners stay in its cache, as former supernodes do.

## A public peer that is not listed (open)

The public peer must be among the 8 partners of a sample, and so have reported within 90 s. It does while it lacks partners. If a partner that nobody
reaches stays listed, its dial-backs go undelivered, and its reports back off to about 17 minutes. With such a partner in the simulated directory,
the first clients attached after 41, 50, 363 and 839 s. An upgraded partner that is itself detached asks the public peer, as any client does.

More frequent reports were not tried: they would change the dial-back partners of tested pools too.

**Test.** `FirewallTest.ExpectedFailureReachablePeerWithUndeliveredDialBacksServesNewClients`.

**Outcome.** [A replica's dial-back](small-pool-stays-small.md#outcome-a-replica-dials-back) gives the public peer its verdict, so it serves or reports as a candidate.
The expected failure passes as `ReachablePeerWithUndeliveredDialBacksServesNewClients`.
