# Level-triggered presence

## Problem

The index sent each change once along each hop, and nothing compared the two ends afterwards
([presence-faults.md](presence-faults.md)). The other `presence-*` entries describe that index; its groups,
full view and packed tables remain. All figures here are single simulations in which every host watches.
Other modules changed between runs, so only rows that say so compare like with like.

## Decisions

| Question | Choice | Rejected, on estimates |
|---|---|---|
| Inside a group | One unacknowledged broadcast, and bucket digests compared with a random member | Sequence numbers with pulled gaps: digests are needed anyway, for wrong state, and repair a loss in about 3 s. Pulling from four neighbors: about the same bytes, and 2 to 5 s slower. |
| A new member's load | The same repair, with every bucket differing | A snapshot protocol |
| Member to poller | Push, with a one-way Check; every third is a poll | Updates that wait for a poll: crashes then put the p99 over 20 s. Polls that list their users: 26 kbit/s more. |
| Who decides a lapse | The members, from the server's lease alone | Each poller: its timer starts over when the watcher changes servers |
| Verification | A record that replaces another is verified at once | Deferring that too needed kept copies, alerts and spot checks. The price is one verification for each change and member: 0.2% of a core by calculation, not measured in a real swarm. |

Pollers therefore no longer receive changes of leases, and clients no longer watch their own record.

## Old and new

`bench_presence` runs the whole simulator with 512 groups, and all supernodes in one of them. The old index
needed a patch for that. It lacks the other rosters and the handshakes of new sessions, about 5 kbit/s by estimate.
It measures only the storm, and traffic is all of a supernode's control traffic.

| Seed 1, warm-up 400 s | Over 60 s | Lag p99 | Lag max | Mean kbit/s | Peak | Memory |
|---|---|---|---|---|---|---|
| 0306744 | 321 of 43,589 | 53.6 s | 146 s | 248 | 1,017 | 365 MiB |
| The new index, before uplink probes and faster failure detection; warm-up 160 s | 0 of 42,133 | 15.1 s | 30.0 s | 219 | 774 | 387 MiB |
| With those | 0 of 42,156 | 15.4 s | 28.1 s | **250.2** | 666 | 316 MiB |

The target for the mean is 250. The last run took 299 CPU seconds and the first 140. With the index as nearly the
only difference, `sharp-storm` took 17 s instead of 13: the sweeps read every record, and the prefetching is gone.

| kbit/s, storm, one group | Floor | Counted, before the last three savings below |
|---|---|---|
| 31 changes a second to each member | 38 | 60 |
| One datagram for each of 512 sessions in 9.5 s | 32 | 64 |
| Updates to pollers and clients | 8 | 14 |
| Checks of 200 clients | 8 | 9 |
| Loads, comparisons and repairs | 10 | 17 |
| Liveness in the group | 0 | 13 |

The floor is the payload of records, and one header where a datagram is the information. Shorter
records with Checks at 9.5 s instead of 9 took the mean from 257 to 252, and empty broadcasts in place of pings to 250.

| 5,000 clients, same seeds: p99, max, mean kbit/s | Old index | New index, nearly the same other code | Everything new |
|---|---|---|---|
| `sharp-storm` | 19.3 s, 35.2 s, 270 | 17.6 s, 37.3 s, 203 | 18.7 s, 33.9 s, 265 |
| `cold-start` | 36.1 s, 44.7 s, 258 | 22.5 s, 29.1 s, 227 | 22.5 s, 31.2 s, 277 |
| `pool-loss` | 36.5 s, 48.5 s, 377 | 34.5 s, 64.6 s, 288 | 24.3 s, 28.7 s, 202 |

## What failed first

| Symptom | Cause | Change, and result |
|---|---|---|
| `pool-loss`: 71 violations, 2,262 false displays | Probably: each new member started a record's lapse over, and loaded no ended sessions | A copy takes its source's age, and loads use idle uplink: 26 and 721 |
| A watcher that moved to a new supernode stayed wrong | "No record" was confirmed only at a quiet moment, and a filling supernode has none | The member answers for each user, in the stream: 1 violation |
| 608,000 pings in the warm-up of one group of 43 | When every member was loading, all 512 sessions searched for a better one | A limit on searches |
| Two of 24 random storms | Saturated survivors were the only source for 20 s of loads; a change pending at a return to the previous server was not sent | New members load from each other, and a second standby waits for a Check: none |
| `relay-capacity`: 9,112 violations, 2,187 client timeouts | Lookups, pings and acknowledgements were dropped behind bulk traffic | Their own channel: 2,934 and 79 |
| The same | Some members had 55 s of backlog while others were idle | Delegated broadcasts, with shorter headers: 1,392. Clients that leave a server 15 s behind, with a change of the uplink scheduler: 0. |
| The convergence test, about 2 seeds in 1,000 | A stored detached bit at a poller; a stream reopened by a late request, whose rounds started over | Both fixed; 1,256 seeds then passed |

## Results

Random storms 1 to 300 (`--random-settings --storms-only --presence-sample 1`) kept every promise, over three
successive builds. The worst lag of a storm was 23.5 s at the median, and 52.2 s at most. With 20% of 2,000
clients frozen for 90 s, it was 24.4 s.

`patch-morning` at 1 million was not run, for lack of CPU time. The benchmark's scenario under `cedarline simulate`,
with 300,000 clients of which a tenth watched, was stopped after 251 s. It had no violation in 42,487 samples, a p99 of
15.0 s and a maximum of 32.7 s. Control traffic averaged 160 kbit/s and peaked at 568, and memory was 4.1 GiB.

## Weak points

- The bound assumes that backlogs clear in 2 s. Uplinks that media fills can still break the promise.
- A record that only one member holds spreads by random pulls, so that case is probabilistic.
- A poller compares digests only when none of its requests is open, which is rare while it fills with clients.
- For up to 15 s after a standby is replaced, a record names only two live attachments.
