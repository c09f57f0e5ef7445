# An uplink whose queue is full before its first probe

**Problem.** `thin-pool-presence` with seed 2 broke `presence_lag` (124 s, and 79 s in a later build). Every traced violation was at a client of
one supernode, which could not confirm its groups for 170 s. It reported no backlog, so it shed nobody.

Its link had 439 kbit/s. It was among the first supernodes, so it served at the prior of 1,000 kbit/s before it had measured anything,
and its router dropped 400 to 1,400 datagrams a second for four minutes. The queue monitor compares delays with each reflector's least, and a queue of
870 ms that never empties is part of that. The trains of an unmeasured peer take loss for random, so they raised the estimate to 3,374 kbit/s.

`FullQueueTest` reproduces this on links of 256 to 900 kbit/s, with eight seeds each.

| Option | Cases of 40 that fail |
|---|---|
| Unchanged | 39 |
| Decrease once if over 35% of 48 probes are lost | 32. Mild overload loses too few. Under periodic load nearly all can be lost, which looks like silence. |
| Send at 128 kbit/s for 2 s, then return to the previous rate | 1. At four times the link's rate, the queue refilled before the monitor had its evidence. |
| The same, but rise by trains if the reflectors answer | 0. Kept. |

The drain runs once for each address, and only if a busy peer is still unmeasured 15 s after it had two reflectors. If they are silent,
the peer returns to its prior, since no train could raise it.

**Result.** Seed 2 keeps all seven promises, with a longest lag of 57.8 s where it had 78.7 s, and 639 `unknown` displays where it had 1,018 (one run each).

**Cost.** Such a peer is slow for a few seconds. That run failed 11 of 1,023 calls, and the one before none. They failed a minute or more after
the cold start, for several causes, and were not traced.

**Wrong guess.** Shedding on the age of a client's subscription would not have helped: the subscriptions were current, and the groups were not.

**Clients stayed.** In the same trace, clients stayed with the supernode that reported unconfirmed groups, although they had other attachments. A client with a
contact in such a group now tries each of its other attachments once. Moving for as long as a group is unconfirmed would load the whole pool when the group itself is at fault.
`ClientLeavesAServerThatAloneCannotReachAGroup` showed `unknown` for as long as it ran before.
