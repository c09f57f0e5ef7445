# Finding a callee that restarts without the directory

**Problem.** In [the full-size run](../results/full-size.md), 1.8 s passed from the attach to the first ring without the directory, against 0.6 s.

With the directory, the hint sends callers to a former supernode, which holds the invite until the device attaches. Without it, these steps follow each other. The first is measured; the others are counted at a round trip of 150 ms, with the late inputs of a busy host.

| Step | About |
|---|---|
| The witnesses confirm the ticket, which the record must wait for | 0.46 s |
| The device subscribes, to learn its server's lease | 0.2 s |
| The record reaches the server, a member, and the other members | 0.2 s |
| The caller's next lookup, and the answer | 0.3 s |
| The invite, the permit and the caller's first packet | 0.55 s |

I had expected a wait for the dead directory. There is none that counts: a link that comes up late has used up the resume's 0.7 s, and the first attach response says that the directory is silent.

| Option | Verdict |
|---|---|
| Publish before the confirmation | Not built. A rolled-back device would show a presence that its user has hidden |
| A lookup names the last attachments of a stopped user | Not built. An invisible user, for whom it must name none, would differ from an offline one |
| **The member forwards the invite there** | Chosen. It removes the first four steps, by the route that invisible users already have |

A record is erased 75 s after its detach, and restarts take 60 to 240 s, so members keep the leases apart for 10 minutes. No permit rule changes.

## Results

`consumer-outage` with 5,000 clients, 8% eligible and `supernode.capacity = 40`, for 290 s: 10% restart from 5 to 35 s, and the directory is away from 50 s. `--probe-sample 0.6`, and `tools/report_time_use.py`. About 310 samples a run.

| Restart to first ring, in s | Median | 90% | 99% |
|---|---|---|---|
| ff8d915e, seeds 1 to 3 | 2.01, 2.06, 2.06 | 2.95, 2.86, 3.00 | 3.92, 3.81, 4.07 |
| With this change | 1.24, 1.28, 1.27 | 1.88, 2.25, 2.00 | 3.02, 3.25, 3.28 |
| A later build with other changes, seeds 4 and 5 | 1.31, 1.31 | 1.94, 2.02 | 3.37, 4.00 |

Seed 1 ran a prototype that forwarded while the directory answered too. The small capacity gives the index several groups: at the default, ff8d915e took only 1.38 to 1.59 s, against 2.32 s at full size. It was not run again at full size.

**Costs.** Up to 2.5 MB at a member, by count. In an outage, each copy of an invite for a user that has lately stopped makes up to three more messages. A device whose first supernodes are all new to it takes the old path.

## Since then

A restored session [rings only for mutual contacts until it is confirmed](rolled-back-privacy.md#the-second-round). So the figures above now hold only for those callers, and were not measured again for the others.
