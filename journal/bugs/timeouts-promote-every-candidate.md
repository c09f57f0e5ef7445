# Timeouts everywhere promote every candidate

**Open.** In a real run of `consumer-flash` whose machines ran out of CPU time, the pool grew for minutes, from 1,635 to 3,547 supernodes of 14 primary clients each.

A late start does not repeat it: with `busy_delay = "3s"` for 100 s at 90% of 2,000 clients, the pool stayed at 11 or 12. Loss and delay do. With 35% loss and 0.5 to 3 s of extra delay
at every host, it grew from 11 to 53 in 10 s, and to 170 in 80 s, although only 100 peers were eligible: peers behind a NAT served untested. With 600 clients it grew from 5 to 55 before
[cold standbys](../decisions/cold-standby.md), and from 4 to 55 with them. `test_timeouts_everywhere_promote_at_most_half_of_the_candidates` is the expected failure.

These causes are from reading the code. Their shares were not measured.

| Cause | Where |
|---|---|
| A candidate whose attachments stay silent draws again every 4 s, with a probability of 0.2, whatever the pool's size | `Election::evaluate_mass_failure` |
| The probability of its first draw is three times the supernodes per candidate, so it rises as the pool grows | `Election::is_replacement` |
| Unanswered gossip counts as an empty pool | `Supernode::is_pool_empty` |
| A supernode that is short of CPU time has a quota of 0, and reports every client that it refuses as demand. More supernodes help only if they have other processors | `AttachmentHost::update_quota` |

No rule compares the pool with the number of clients. The directory knows both. A fix could put the count of sessions into the reply to a role report, and stop promotions without gossip
while a fresh reply counts over three times the supernodes that those sessions need. It was not built.
