# Where the manual promises less than the product's goals

A model that wrote none of the code listed 27 places, L1 to L27. This is what became of each. "Not tried" is a gap, not
a proof.

| Id | Limit | Result |
|---|---|---|
| L1 | `fsync` must be honest, and a disk is faulty until its replica serves | Necessary: a lying disk is a lost disk, and a rebuilt one holds nothing yet. [Power losses are now tested](../bugs/K33.md) |
| L2 | Damage spreads from the leader's database | [Fixed](../bugs/K2.md) |
| L3 | A differing store serves | [Fixed where another store exists](../bugs/K7.md) |
| L4 | `recover` and `restore` lose writes | Necessary: both are for the loss of a majority, whose data is gone |
| L5 | A running majority may wait; damaged settings need an operator | [No safe fix](../bugs/K25.md); [open](../bugs/K27.md) |
| L6 | The 5 s exclude a frozen client | [Necessary](../bugs/K22.md) |
| L7 | Some refusals are final; in a flood the client refuses by itself | Necessary: an automatic retry of a wrong password is a guess, and one after `superseded` lets an older login win. A replica cannot answer a datagram that its kernel has dropped |
| L8 | Retry slots are far ahead; floods and guesses delay sign-ins | A backlog of N takes N over the capacity. The rest is open: [floods](../bugs/K26.md), [guesses](../bugs/K30.md) |
| L9 | The peer stops reading, or drops events, behind a reader that has stopped | The wait for the disk is [fixed](../bugs/K24.md). The bounds are necessary with finite memory |
| L10 | A replaced session's call lasts where no news arrives | [Necessary](../bugs/K35.md) |
| L11 | A replaced device can use a supernode that has not heard of it | [K10](../bugs/K10.md) |
| L12 | Logins within a round trip resolve either way | Necessary without a common clock: a request's one-way delay is unknown within its round trip |
| L13 | An older login wins after a reboot of all hosts | [Fixed](../bugs/K4.md) |
| L14 | Epochs after a loss need a wall clock | [Checked where possible, otherwise necessary](../bugs/K8.md) |
| L15 | Permits need a running clock | [Necessary](../bugs/K14.md) |
| L16 | A new call needs a quorum | Necessary: a minority cannot know that no newer session exists |
| L17 | `call_continuity` tolerates silences under 10 s; new calls are only an expectation | [A bound of 5 s cannot be kept](#l17-the-silence-of-a-call-that-continues), nor one on new calls |
| L18 | Distant relayed calls are late; a pool without uplink or CPU time fails calls | [Partly fixed](../bugs/K21.md); otherwise physical |
| L19 | Storm promises are judged only in scenarios without other faults | [Now also with partitions, suspends and rebinds of 10%](#l19-storms-with-other-faults) |
| L20, L21 | The presence bound assumes links and CPU time | [K16](../bugs/K16.md), [K17](../bugs/K17.md) |
| L22 | A hostile supernode can withhold presence; the index has a size limit | [One account cannot fill it](../bugs/one-account-fills-subscription-table.md). Withholding is [outside the goals](#withheld-presence) |
| L23 | This protocol has not run at full size | It has [in simulation](../results/simulated-storms.md), with 300,000 clients; not on real processes |
| L24 | A run with a lagging generator is invalid; the simulator omits cryptography | Necessary: such a record cannot tell the product's delay from the harness's. An invalid run is no pass |
| L25 | Short NAT mappings, supernodes that drop only calls, IPv6-only servers | [Partly too weak, otherwise outside the goals](#short-mappings-dropped-calls-and-ipv6) |
| L26 | A new network needs operator-run supernodes | It does not, and the manual is corrected. On real processes, 1 to 8 peers with the default options and no history elected a supernode and carried relayed calls. `FirewallTest.FewReachablePeersAreElectedWithoutAnyOperatorRunSupernode` tests it |
| L27 | Gossiped loads are not verified | [K28](../bugs/K28.md) |

## L17: the silence of a call that continues

The goal is that calls continue; it names no silence. These are the longest silences after a relay's death, in [simulated runs](../results/simulated-storms.md)
that all are storms by the definition:

| Scenario | Runs | Longest silence |
|---|---|---|
| `sharp-storm` | 6 | 1.1 s |
| `pool-loss` | 6 | 2.9 s |
| `real-morning` | 8 | 4.0 s |
| [90% of the supernodes, abruptly](../bugs/K15.md) | 6 | 6.2 s; over 5 s on three seeds |

When the whole pool restarts, two ends behind symmetric NATs have no path until a candidate has noticed, has been promoted and has
been found through the directory. That took up to 6 s here. [A full uplink](../bugs/K37.md) of 35 kbit/s gives 6.3 s. So a bound of 5 s would fail on
runs in which every call continues, and 10 s stays. Each reference scenario holds the gap to 0.5-2 s by `audio_gap_p99`.

New calls cannot be promised as well: in a pool that cannot grow, [admitting them drops those in progress](../bugs/relay-admission-reserve.md).

## L19: storms with other faults

`sharp-storm` with 3,000 clients, 6 calls per user-hour and `--presence-sample 0.2`, simulated at commit 326c5ab. At 40 s, a second event hits 10% of
the clients for 10-90 s. The report counts violations also where it does not judge them.

| Second event | Seeds | Violations of the three storm promises |
|---|---|---|
| `partition`: both ways, one way, from the directory | 1-3 each | 0 |
| `suspend`, `rebind` | 1-3 each | 0 |
| `degrade`, 5-30% loss and up to 500 ms | 1-3 | 0 |
| `degrade`, 90-100% loss | 1 | 1 dropped call |
| `partition` of 90%, with every supernode | 1 | 0 |

The checker now judges them while partitions, suspends and rebinds hit at most 10% in all, and with any `clock_jump`.
`VerdictRules.StormPromisesAreJudgedWhileATenthOfTheClientsIsDisrupted` failed before. `degrade` stays outside: its victims count as available,
and no protocol carries audio over a link that loses everything. A larger partition can take every reachable peer, and with them every
path between two symmetric NATs; in the last row, new supernodes were promoted from the rest.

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
