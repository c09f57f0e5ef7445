# Presence and witnesses at 30 million

The target has about 166,000 supernodes. [docs/scale.md](../../docs/scale.md) has the final figures and the commands. Each run here is a single simulation with one seed,
on a machine with a load average of 50 to 240.

## What grew with the pool

| Structure | At 30M | Change |
|---|---|---|
| A group's roster, one message of 137 leases | 162 leases. Pollers lacked the rest, and fetched the roster after every Check | Pages, up to 1,024 leases |
| The view, 200,000 | Passed in a storm | 1,000,000 |
| A member's records, 65,536 | 29,300, but 84,000 before the next split | 131,072 |
| The burst of a takeover notice's broadcast, 400 datagrams | Less than one group near the view's limit | Four times the group |
| Fetches of a changed witness roster, spread over at most 30 s | 5,500 a second at the directory, of 12 queries or more | 500 a second at any size. Gossip then needs 80 s by calculation, so a predecessor retires after up to 180 s, not 20 |
| The stored rosters | 415 kB, rewritten at each change by every eligible peer | At most 4 kB/s |
| Address changes of witnesses, 280 fingerprints in a request | With 2,000, an exchange returned known ones; one new change would take about 170 exchanges | A request covers one interval of fingerprints: about 7 exchanges |
| Erasing former witnesses' changes | A sort of all rosters for each change, at each new roster | One pass |

The tests of the fetches, the stored rosters and the address changes failed with the earlier sources. The later retirement has a test of its formula only, and no run has had the 5,000 supernodes at which it starts.

Left as they are: a roster exchange still scans 12 pages when one roster differs (11 kbit/s by calculation). A ping that names a very wide group makes its receiver copy that part of the view, up to 8 MB.
The pool gossip, the referrals and the caches are of fixed size.

## The traffic of one presence group

| Attempt | Control traffic, kbit/s | Lag p99, max |
|---|---|---|
| 1. Every member holds the records | 507; 405 from second 150 on | 23 s, 546 s |
| 2. A third of the members hold them | 600 to 900, and it did not settle; stopped | |
| 3. The same, and responses confirm the group | 301; 317 from second 150 on | 28 s, 51 s |

The first 150 s of attempt 1 were the backlog of the warm-up, which starts a whole group's users in six minutes. Hence `--settle`. Of its 15 lags over 60 s, 14 were of one device that signed in
0.3 s before the outage, probably [without its lists](../bugs/session-without-lists.md). The other, a false display of 60.0 s, was not traced. Attempt 3 also has other modules' changes of the same hour.
A run with full replication and the confirmations was stopped for lack of CPU time, so the two changes were not measured apart.

Temporary counters gave this for the storm:

| kbit/s | Attempt 1 | Attempt 3 |
|---|---|---|
| Checks and polls of 1,024 sessions | 102 | 102 |
| Broadcasts | 80 | 23 |
| Heartbeats in the group | 16 | 6 |
| Loads and repairs | 16 to 39 | 2 to 20 |
| Subscriptions, updates, lookups and clients' Checks | About 40 | About 50 |
| Everything but the index | About 120 | About 120 |

The options, of which only the last was built:

| Option | Saves, by calculation | Why not |
|---|---|---|
| 512 or 2,048 groups | Nothing | Sessions and broadcasts are already balanced |
| Omit a Check that equals the previous one | 20 to 27 | Two of the derived bounds become 68 s. After a lost Check, a new server's records could lapse |
| Poll every 85 s | 13 | Too little, and it changes the idle timeout of links |
| Only ring neighbours watch a member | 14 | Another timeout in the lapse, whose bound has 1.2 s to spare |
| The first 80 members in ring order hold the records | Half of the broadcasts | Each join or crash among them moves the boundary, and costs another load |
| **A third hold them, by the lease's incarnation** | 90 | |

The choice keeps every interval, and so the derived bounds. The incarnation is in every roster already, so no message changed. **Its cost** is that a holder serves three times the pollers, and sends about 600 kbit/s by calculation.
The designation ignores the uplink; a slow holder sheds its pollers as before. It starts at 1,024 groups, so it has run only in `bench_presence` and in `PartialReplicationTest`.

### Two bugs that 1,024 groups showed

**A group stayed unconfirmed.** My guess for attempt 2 was that slow holders sent their clients away. A trace showed fast supernodes with unconfirmed groups instead. The response to a subscription change postpones the periodic Check, and
it confirmed nothing if the change added a user. With few groups, some added user is online, and the acknowledged update confirms the stream. With 1,024, a change adds one user, who is mostly offline. After 45 s of those,
all of the server's clients tried their other attachments, which caused more changes. A member's response now confirms the stream whenever nothing is queued. This applies at every size, and
`SubscriptionChurnTest` shows `unknown` without it. Whether it caused the violations of [the run of 8 million](simulator.md#the-run-of-8-million) is not known.

**Searches held up everything else.** In a test that crashes half of the pool, 1,024 sessions took 35 s to find members. They go first, but did not count as a backlog, so the index stayed at 600 kbit/s, and contacts
were still wrong after 60 s. Queued sessions beyond 128 now count.

## Witnesses in a peak

A shard at 30M has 58,600 users online, fewer than one at 300,000 clients. So the load of a witness does not grow with the network, but with the call rate: 136 bytes for each permit, two permits for a call, and two rosters for a permit.

| Run of `witness-peak` | Mean kbit/s | Failed calls | Ring p50, p99 |
|---|---|---|---|
| The usual call rate | 48 | 0 | 0.72 s, 1.64 s |
| Fivefold | **191** | 1 of 14,089 | 0.73 s, 1.65 s |
| Fivefold; the first round asks 18 members, not 31 (22f2b625, reverted) | 121 | 1 | 0.79 s, 1.74 s |

A first scenario gave 119. It had long calls to popular users, so a third of the calls were busy and asked nobody.

| Other options | kbit/s in the peak, by calculation | Cost |
|---|---|---|
| Ask exactly 13 | 90 | Any loss takes another round |
| No fresh permit for `answer` | 100 | It [weakens the rule for paused machines](answer-permits.md#the-callers-clock-as-built) |
| Answers omit the key | 145 | A supernode asks each of 512 rosters about once in three hours, so a cache of keys stays cold |
| 2,048 shards | 48 | 63,000 witnesses, so less stable ones; 12,700 directives a second from each replica; 1.7 MB of rosters at every eligible peer |

**The goal of 50 kbit/s is missed in the peak, and nothing was changed.** Only the last option meets it, by moving the cost to the directory and to every day. The prototype slows every ring, and tolerates 5 absent members
in its first round instead of 18. A witness is chosen for an uplink of 2 Mbit/s, of which the peak takes a tenth; the calls did not suffer.

`bench_witness` showed 380 kB/s of disk writes in the storm, because each confirmation rewrites the changes since the last snapshot. That is 1.4 GB for the storm's hour, and was left.

## A million clients

`million-outage` took 28 µs of CPU time for each client-second at 20,000 clients, before the outage. Events cost 1.4 times as much at 8 million as at 1 million, so the estimate allows that factor. The whole of `consumer-outage` would take about
50 minutes, so the scenario has 17 minutes instead of 27. The harness's limits are 16M online and 64M hosts. The profile is flat but for the prefetching (11%), so the simulator was not changed.

With 5,000 clients it broke no promise, and missed three expectations: `call_failure_rate` (2 of 592) and `time_to_callable_p99`, for devices that need a password during the outage, and `directory_amplification` (6.2).
