# Copies of a request on a slow log

**Problem.** A client cannot tell a slow commit from a loss, so it retransmits to the next replica, and each copy became a command. A ring on a log with 0.4 s each way between the replicas
[added 12 commands a second](../bugs/permit-retries-multiply-on-slow-log.md). A permit lasts 3 s from its request, so at a commit of 1.6 s the least is 0.7 a second, with no margin for a loss.

| Option | Verdict |
|---|---|
| One transmission for each request | Not built. One lost datagram would end a ring that has no witnesses |
| Answer a new request from the user's command in flight | Not built: it is unsafe. Another replica may have applied that command before the request was sent, and would end its wait before the permit expires |
| A request id, so that copies at one replica share a command | Needed, but the copies go to other replicas |
| **The same, and a notice that keeps the client at that replica** | Chosen. It serves every session request that is a command: permits, validations with a party, role reports, hint updates and writes |
| One permit request a second, whatever delays the answer ("Try pacing permit requests by their delay alone") | Rejected. `DistantCallTest.RingOutlastsALostPermit` failed at every round trip. The interval now follows the notice, and silence keeps 0.4 s |

The permit rule is unchanged, and so is its model: a permit counts from the first transmission, and a shared reply is that of a command which followed it.

A replica keeps the outcome after it has replied. Otherwise a copy that crosses the reply would be a new command, which by count happens to a third of the requests at a round trip of 150 ms.

## Results

| Permit commands a second of one ring | ff8d915e | Now |
|---|---|---|
| Three real replicas, 0.4 s each way, alternating runs | 11.1, 11.1, 12.2 | 1.0, 1.0, 1.0 |
| The same with fast links | 0.6 | 0.6 |

The figure is `cedarline_directory_permits_total`, which counts one for each granted command. With the notices switched off, `CommitLatencyTest` counts 1.5, 12 and 20 a second at commits of 0.3, 0.8 and 1.6 s.

| Failed calls, seeds 1 to 3 | b96afe5d | With this change |
|---|---|---|
| `cases/slow-replica-links`, of about 1,000 | 0, 3, 2 | 1, 3, 2 |
| `cases/distant-calls`, not forced by the links, of about 1,050 | 49, 53, 69 | 47, 55, 58 |

**Costs.** Up to 11 bytes of padding, so that the notice and the reply together are no larger than the request. A client stays at a slow follower, where its copies used to find the leader. A replica that is cut off from a slow log holds its
clients until their command is overdue, which can end a ring without witnesses.

**Left.** With commits of 1.6 to 2.6 s and no witnesses, a ring needs and sends up to 2.5 requests a second. Tunnelled copies, reads, and the role reports that a large pool answers early are not shared.
