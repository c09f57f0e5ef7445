# Losing every attachment at once

## Problem

In `pool-loss`, 60% of the supernodes die within a second, so 0.6³ = 22% of the clients lose all three attachments.
A client behind a NAT can be reached only through mappings that it keeps open, so nobody can tell it. It found out at
its next keepalive (up to 4 s), waited four round trips, probed the other two, and waited again. `orphan_recovery_p99` must be
at most 4 s, which is the 95th percentile of those clients.

The floor after detection is about 1.5 s: two timeouts, a handshake and an attach, the hint's update, the caller's next
lookup, and the ring. So detection may take about 2 s at the 95th percentile.

All figures are simulated, on the first 40 or 45 s of the scenario.

## The first guess was wrong

We expected faster detection to be enough. At 8,000 clients, with every uplink at 2,000 kbit/s and known to its peer:

| Step | Failed calls of about 220 | Orphan p99 | Clients that saw a total loss (true: 1,700) |
|---|---|---|---|
| Probe at the first timeout, six attempts at once | 22 | 10.5 s | 7,900 |
| Presence gets a small share of a full uplink; fewer referrals and announcements | 10 | 8.6 s | 6,400 |
| A pool of 25 kbit/s per client, not 7 | 2 | 6.1 s | 3,000 |
| Pings every 1.5 s, and a shuffled cache | 6 | 5.8 s | 4,200 |

The survivors dropped up to 80% of their attachment datagrams. Their own clients then took them for dead and joined the
flood: the cascade, in seconds. Faster detection only compressed it. Counting datagrams by kind and by supernode showed why:

- **Four of 48 survivors had all the drops.** The first supernodes of the warm-up's cold start had admitted standbys up to
  four times their capacity, and nothing ever moved a standby. They answered nine times the median's keepalives.
- Each survivor pinged each dead supernode six times and announced it to its clients: 12,000 datagrams a second.
- Each new primary was tested at once with forwarding probes, which cost two datagrams each.

So standbys now spread (half of the excess moves in each keepalive interval), suspects get a twentieth of the uplink, and
suspects and probes are ignored while keepalives wait over 20 ms.

## Options

With the uplink estimator and the scenario's own uplinks, 6,000 clients, 15% probed, seeds 1 and 2. Each row changes one thing
in the first. There are only about 175 calls in a run, so the orphans' 450 samples decide.

| Variant | Orphan p99 | Failed calls | Client kbit/s in the storm |
|---|---|---|---|
| **A ping to the primary after 1.5 s of silence** | 4.2, 3.6 s | 1, 2 | 1.1 |
| No pings | 6.5, 8.9 s | 1, 0 | 1.0 |
| No pings, and the others are probed only after three timeouts | 7.6, 6.2 s | 4, 0 | 1.1 |
| No pings; keepalives twice as often | 4.9, 3.7 s | 1, 2 | 1.2 |
| No pings; two more, unpublished standbys that announce suspects | 11.9, 10.8 s | 3, 8 | 2.2 |
| A ping after 1 s | 5.1, 3.8 s | 1, 1 | 1.2 |
| Six attempts at once, not three | 4.6, 5.1 s | 2, 2 | 1.2 |
| Standbys do not spread | 5.7, 6.2 s | 0, 4 | 1.2 |
| Optional work is not shed | 5.9, 5.1 s | 0, 3 | 1.2 |
| The cache is not shuffled | 4.0, 3.5 s | 0, 1 | 1.2 |
| Clients without an attachment are admitted unpaced | 4.3, 5.2 s | 0, 0 | 1.2 |

- More standbys are the "notice through another route". They leave 8% without any, but every lost standby is replaced, and the
  survivors' uplink is the limit. One-way registrations at eight spares would avoid that. They were not built: they need
  eight more NAT mappings or TCP connections for each client, and stop helping above about 70% loss.
- Doubled keepalives equal the pings within the noise. A ping and its answer have 39 bytes each and need no cryptography,
  against about 105 and 80, and the ping goes to the primary, whose loss also stops presence and lookups.
- Faster keepalives only after a failure is seen cannot help here: the clients that need them see nothing.
- The shuffle, the six attempts and unpaced admission were removed again. Each variant was a switch of a few lines, and none is
  in the history.

Pings cost an idle client about 0.15 kbit/s, a supernode of 200 clients 30 kbit/s, and both 0.5 datagrams a second per client.

## The tail

The slowest orphans had attached only after 4 to 5.6 s. A client held at most nine entries, and an unanswered attempt kept its entry for
4 s. So 0.6⁶ = 5% of the clients that lost everything filled the set with dead supernodes and stopped. The set now holds 15, and after a
total loss an attempt without a cookie is joined by another after one timeout, not three.

After that, slow orphans were attached within 2 s and waited for the survivors' call-setup queue. There the index's pings and
queries to dead members took 325 kbit/s of each survivor, 42% of the class.
