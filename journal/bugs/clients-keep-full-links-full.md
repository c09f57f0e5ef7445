# Clients and notices kept the replicas' links full

**Found by** [the flash at 300,000 clients](../results/flash-at-full-size.md#what-stands-in-the-way). The directory lost its quorum, and never regained it.

**Cause.** Three loads grew when answers were lost.

- Each device's budget allowed a datagram a second, and every request's first transmission, whatever the network's size. That is 300,000 a second for links that carried 70,000 each.
- A silent replica made a device try TCP, although UDP worked toward its supernodes. The kernel repeats each SYN.
- A replica repeated each resume's notice on its own back-off, for 60 s, with up to 100,000 of them open.

**Fix.** `OutageLimiter` gives a device its share of 10,000 datagrams a second, and a TCP connection every two minutes, while its supernode finds the directory silent. A supernode does so after 950 ms without an answer to its report,
so full links pause the clients of those supernodes whose reports they lose. A replica paces the retransmissions of resumes' notices by the size of the pool.

**Considered.** Omitting a foreground resume's attempts, as for a background one, would leave out the `sign_in_refused` events, and the dials' requests would go on. A slower refill of the existing budget does not cover first transmissions.

**Cost.** In a large network, a device that reaches the directory while its supernode does not waits up to 4 minutes after eight unanswered datagrams in a row, unless it changes its supernode.
In a flash, a clone's notice whose first transmission is lost can expire unsent. The original then depends on its own validation.

**Tests.** `OutageLimiterTest`, `DeviceWithWorkingUdpStopsDiallingSilentReplicas` and `RetransmissionsOfResumeNoticesDoNotGrowWithTheResumes` (4,989 notices in 5 s before, at most 1,650 now). Each failed before the fix,
except `DeviceThatReachesTheDirectoryIsNotLimited`.

**Results.** [The flash now recovers](../results/flash-at-full-size.md#the-third-run). `shared-patch`, simulated with 10,000 clients and seeds 10311 to 10313, failed no call before or after. Its time to callable at p99 was 2.78, 3.43 and 3.49 s before, and 2.68, 2.78 and 3.19 s after.
