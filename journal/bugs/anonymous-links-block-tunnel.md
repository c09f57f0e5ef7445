# One socket without an account closed a supernode's directory tunnel

Found by a model, as a tester. It held all 4,096 links without a ticket, so a client behind a firewall could not sign in.

**Cause and fix.** As in [the table of all links](one-account-fills-link-table.md). The tunnel's byte rate had the same
mistake: it limited each link, but one address could open many. It is now shared by IP address, and a request that it drops is not charged
to the limiter that its link shares with others. All links with the tickets of one account share one such limiter.

**Tests.** `LinkQuotaTest.OneAddressTakesNoAnonymousLinkOfAnother`, `DirectoryTunnelTest.OneAddressWithManyLinksDoesNotTakeTheTunnel`
and `LinksOfOneAccountShareOneQuota`.

**Cost.** None beyond that entry's. A peer without a ticket is known only by its IP address, so it still competes with a flood from behind its own NAT.

**Run.** Each named test failed without the fix and passes with it. The tester's script prints `holds`.
