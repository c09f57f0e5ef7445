# A workload without a coordinator

## Problem

The simulator runs millions of hosts on parallel threads and `swarm` runs on up to 1,000 machines.
Neither can afford a table of everyone or a process that directs the run. Three measurements still
need knowledge that one host lacks.

## Contact graph

Mutual edges must be computable from either end. A stored graph of 40M accounts with 50 contacts
takes 8 GB (calculated). Independent Zipf draws per account need no table but are almost never mutual.
A configuration model whose pairing is a Feistel permutation has both properties. Truncation at
`contacts_max` lowers the mean, so a binary search raises the number of half-edges until it is met.

## `supernode_fraction`

| Option | Victims among 25 supernodes at 0.33 |
|---|---|
| Each supernode draws for itself | 8.25 with a standard deviation of 2.35 (calculated) |
| A low-discrepancy sequence over the eligible hosts | Little better: the serving hosts are a random sixth of them. Not built. |
| An arbiter host counts the queries | 8 (tested) |

The arbiter was chosen. It costs two messages per supernode and event, and a lost reply falls back to
the host's own draw.

## Probes

The first plan had probers compute their targets' schedules. That fails for an orphan, whose primary
only it knows, and for restarts that depend on the role. Dedicated probers would add clients that no
event hits. So the target asks idle ordinary hosts to dial it. A peer has one call at a time and a
dial lasts up to 4.5 s, so dialling every 500 ms would occupy 9 probers per sample: 18,000 of the
20,000 clients in `cold-start` (calculated). The interval therefore grows with the elapsed time.

## Warm-up

- A minimum of 15 s was too short. With 800 clients and 20 s, 763 and 782 were attached when two real
  runs began to measure. With 25 s, all 800 were (one run, after the election had changed too).
- In simulation, every client had a primary at that moment with 800, 5,000 and 20,000 clients, on 4,
  25 and 104 supernodes.
- The naive preset collapsed in the warm-up's own cold start, before any event. The warm-up now uses
  the default policy. The price is that an ablation starts from a pool that the default elected.
