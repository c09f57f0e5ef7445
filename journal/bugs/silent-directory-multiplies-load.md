# A slow or silent directory multiplied each client's load

**Found by** an outside tester, a model. In a flash restart on one core, clients sent 6,000 hellos a second only to open tunnels. `directory_amplification` was 4.4 in `consumer-outage`.

**Cause.** Each request had its own schedule of up to 14 datagrams, three of them through a new link to a random supernode. A sign-in also probed three supernodes a second, beside the search for attachments.
Resumes and hint updates went on during an outage that the supernodes had reported.

**Fix.** `RetransmissionBudget` covers all requests of a device. Tunnels use the attachments, and a background request draws another supernode only after a timeout, once in 15 s. The search for attachments replaces the probes.
A confirmed outage omits background resumes and hint updates.

| Simulated, 3,000 clients; seeds 21, 22, 23 | ff8d915e | After, with other work of that day |
|---|---|---|
| A storm with an outage of 300 s in 480: amplification | 7.5, 7.1, 6.7 | 3.8, 3.5, 3.4 |
| Its background resumes and requests for supernodes | 1,718, 1,694, 1,524 | 223, 273, 261 |
| `real-morning`: amplification | 1.39, 1.42, 1.77 | 1.65, 1.35, 1.43 |
| Its datagrams to the directory for each start | 29.5, 28.6, 30.7 | 26.7, 26.4, 27.1 |
| Its time to callable, p99 | 2.94, 2.88, 3.30 s | 3.36, 3.03, 2.86 s |

In `SilentDirectoryTest`, a device in an outage sent the replicas 2.3 datagrams a second, and now at most 1.1. I did not repeat the tester's count of hellos.

**Tried first.** A new tunnel cost six units of the same budget, which could be overdrawn by 12. A detached device was then silent for up to 10 s, and `DeviceThatReturnsInAnOutageLearnsWhenTheDirectoryIsBack` failed.

**Cost.** Over 14 lengths of that test's outage, the device learns after 1.8 s on average, not 1.1, and at worst after 4.7 s, not 4.2.

**Open.**

- The bound of 1.5 is missed. Password sign-ins that wait for the directory make about 15 attempts each, now most of the excess. Without a cache, a device cannot tell an outage from overload, which needs the close attempts.
  `real-morning` shows no gain beyond its noise.
- A replica that answers probes but no requests looks like a link that has come up. A password sign-in then starts again every few seconds, with a full budget.
- A device without a session has no search for attachments, so it still probes its cached supernodes, or for its first seconds the replicas 4.5 times a second.

**Tests.** `SilentDirectoryTest`.
