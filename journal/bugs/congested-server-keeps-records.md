# A congested server keeps crashed clients online

**Found by** a model, as a tester of 0.3. A fifth of 2,000 clients crash, and just before their timeouts an upload takes 98% of the 1,200 kbit/s of
30% of the supernodes. Presence lagged by 71 to 79 s.

**Cause.** The report of a detached record was bulk traffic, and waited. Pings have priority, so the server's lease stayed live for its 30 s drain,
members refused the standbys' reports, and the record lapsed 20 s after that. The bound assumed that a server either reports or falls silent.

**Fix.** `ReportRepeater` makes that true. It repeats a report with the priority of a ping until a member that is not backlogged answers. If none answers
and the uplink is the cause, the server takes a new incarnation. That cannot be undone, so a lease that flaps does not restart the lapse.
Its later requests carry the incarnation, because a member's message otherwise confirms whichever lease its address has.

| Simulated, seeds 1 to 6 | Longest lag, s |
|---|---|
| Before (seeds 1 and 2) | 71, 79 |
| With both, but only the reports of clients that had moved were tracked | 33, 76, 68, 32, 69, 33 |
| With both | 30, 33, 31, 32, 56, 32 |
| The same, with 95%, 99% and 100% of the uplink taken (seeds 1 and 2) | 31, 34; 35, 32; 51, 58 |

The second row was my mistake: a timeout withdraws the record twice, which made its report look like a standby's. The repetitions alone were measured only with that mistake.
Their trace showed a server at 24 kbit/s that repeated the same reports for 15 s, which is why the lease is replaced.

Rejected by reasoning:

| Option | Why not |
|---|---|
| Ignore pings under a backlog | A healthy server in a storm would leave the views, and the lease would return with each answered ping |
| Accept a standby's report | A congested standby times out live clients, and both standbys may be dead or congested |
| Replace the lease as soon as the uplink shrinks | Live clients would have only the 15 s of the lapse to move, whether or not a report is due |

**Cost.** One additive field. A report for the server's own group is sent twice, once to another member. After a new lease, the server's remaining clients
publish again, and one that cannot within 15 s shows as offline until it has moved.

**Tests.** `CongestedServerTest.ReportDoesNotWaitForBulkTraffic` and `RecordLapsesIfNoReportArrives`. Both failed before.

## A watcher without uplink (open)

On later code, seeds 1, 11 and 13 to 16 had 26 to 34 s, and seed 12 had one violation of 85 s. That watcher, with about 500 contacts, was itself one of the congested hosts. It sent 45 to 74 kbit/s
of relay datagrams, apparently a call's audio, into its 24 kbit/s, so it kept losing its attachments and never completed a subscription. Giving its presence requests the priority of call setup changed nothing: 85 s again.
That experiment was not committed. The cause is a [slow end](K37.md) that does not lower its rate. It has no test.
