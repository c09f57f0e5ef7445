# Where the manual promises less than the product's goals

A model that wrote none of the code listed 27 places, L1 to L27. This is what became of each. "Not tried" is a gap, not
a proof.

| Id | Limit | Result |
|---|---|---|
| L1 | `fsync` must be honest, and a disk is faulty until its replica serves | Necessary: a lying disk is a lost disk, and a rebuilt one holds nothing yet. [Power losses are now tested](bug-K33.md) |
| L2 | Damage spreads from the leader's database | [Fixed](bug-K2.md) |
| L3 | A differing store serves | [Fixed where another store exists](bug-K7.md) |
| L4 | `recover` and `restore` lose writes | Necessary: both are for the loss of a majority, whose data is gone |
| L5 | A running majority may wait; damaged settings need an operator | [No safe fix](bug-K25.md); [open](bug-K27.md) |
| L6 | The 5 s exclude a frozen client | [Necessary](bug-K22.md) |
| L7 | Some refusals are final; in a flood the client refuses by itself | Necessary: an automatic retry of a wrong password is a guess, and one after `superseded` lets an older login win. A replica cannot answer a datagram that its kernel has dropped |
| L8 | Retry slots are far ahead; floods and guesses delay sign-ins | A backlog of N takes N over the capacity. The rest is open: [floods](bug-K26.md), [guesses](bug-K30.md) |
| L9 | The peer stops reading, or drops events, behind a reader that has stopped | The wait for the disk is [fixed](bug-K24.md). The bounds are necessary with finite memory |
| L10 | A replaced session's call lasts where no news arrives | [Necessary](bug-K35.md) |
| L11 | A replaced device can use a supernode that has not heard of it | [K10](bug-K10.md) |
| L12 | Logins within a round trip resolve either way | Necessary without a common clock: a request's one-way delay is unknown within its round trip |
| L13 | An older login wins after a reboot of all hosts | [Fixed](bug-K4.md) |
| L14 | Epochs after a loss need a wall clock | [Checked where possible, otherwise necessary](bug-K8.md) |
| L15 | Permits need a running clock | [Necessary](bug-K14.md) |
| L16 | A new call needs a quorum | Necessary: a minority cannot know that no newer session exists |
| L17 | `call_continuity` tolerates silences under 10 s; new calls are only an expectation | A lost relay is noticed only by its silence, so some gap is necessary. A tighter bound was not tried |
| L18 | Distant relayed calls are late; a pool without uplink or CPU time fails calls | [Partly fixed](bug-K21.md); otherwise physical |
| L19 | Storm promises are judged only in scenarios without other faults | A partition can make each impossible. Judging the unaffected users was not tried |
| L20, L21 | The presence bound assumes links and CPU time | [K16](bug-K16.md), [K17](bug-K17.md) |
| L22 | A hostile supernode can withhold presence; the index has a size limit | [One account cannot fill it](bug-one-account-fills-subscription-table.md). Withholding is [outside the goals](#withheld-presence) |
| L23 | This protocol has not run at full size | Still so |
| L24 | A run with a lagging generator is invalid; the simulator omits cryptography | Necessary: such a record cannot tell the product's delay from the harness's. An invalid run is no pass |
| L25 | Short NAT mappings, supernodes that drop only calls, IPv6-only servers | [Partly too weak, otherwise outside the goals](#short-mappings-dropped-calls-and-ipv6) |
| L26 | A new network needs operator-run supernodes | It does not, and the manual is corrected. On real processes, 1 to 8 peers with the default options and no history elected a supernode and carried relayed calls. `FirewallTest.FewReachablePeersAreElectedWithoutAnyOperatorRunSupernode` tests it |
| L27 | Gossiped loads are not verified | [K28](bug-K28.md) |

## Withheld presence

The goals name crashes, restarts and overload, and no supernode that lies. A watcher receives the same messages whether a contact has
changed nothing or its supernodes withhold the change. Only a second, independent path can tell, and a heartbeat in each record would turn
withholding into a false `offline`, not into the right presence. k paths cost k times the index's traffic, which is already at its budget, and
since accounts are free, one owner can be all k. A supernode that forwards nothing at all is found by the forwarding probes.

## Short mappings, dropped calls and IPv6

The goal is that a call reaches the current session or fails cleanly, and in all three cases it does. This is reasoned, but for the test named.

- **Mappings under 4 s.** The manual understated this: pings keep one mapping open at 3 s
  (`PingsKeepOneMappingOpenBehindANatWithATimeoutOf3Seconds`). Any finite rate of keepalives has such a limit. RFC 4787 requires two minutes.
- **A supernode that drops only calls** is a liar, as above. An invite goes to all three attachments, so one or two such change nothing.
- **IPv6-only servers** would be a feature. The goals name no address family.

## The checker's tolerances

- **A ring may outlast its replacement by 250 ms.** A timer ends the ring, and the record shows when it fired. A ring
  that starts, or an `answer` that succeeds, after the replacement has no tolerance.
- **Logins within 1 s, or 5 s on impaired links, may resolve either way.** The promise's bound is the round trip that
  dated each login, which a client's record does not have. These are its upper bounds.
