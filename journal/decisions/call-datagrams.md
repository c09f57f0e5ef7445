# What a ringing call sends to servers

## Problem

A call that rang for 10 s sent supernodes and replicas 81 datagrams if it became direct, and 226 if it was relayed. The targets were 25 and 60.
`call_traffic_test` now counts them between whole peers, at one-way delays of 55 ms, less those of two idle clients. It gave 81 and 224 at d3a7b77e.
A periodic request can fall into only one of its two runs, so a count varies by about 2 between builds.

| Callee | Before | After | Target | Least for this protocol, by count |
|---|---|---|---|---|
| Direct, a contact | 75 | 24 | 25 | 17 |
| Direct, a stranger | 81 | **27** | 25 | 20 |
| Relayed, a contact | 218 | **70** | 60 | 50 |
| Relayed, a stranger | 224 | **73** | 60 | 53 |
| Both ends relay-only | 249 | 83 | | |
| Local, answered at once: direct; relay-only | 9; 20 | 8; 13 | | |

The least counts have no hedge and no standby.

## Each change's own gain

The first four rows switch one change off in "Prototype an earlier ring and a quieter setup, with switches" (d6f03697), where a stranger's call sent 26 and 72. The others are read from traces.

| Change | Direct | Relayed | Cost |
|---|---|---|---|
| Before the answer, a near call repeats a state after its timeout, on one path, and waits for the punch before its second relay | -35 | -22 | A lost state takes a timeout, not half a round trip |
| Relayed heartbeats as far apart as the audio's deadline allows: 405 ms, not 100. The caller's are 2 s apart, not 1 | -2 | -74 | One lost heartbeat starts a search |
| One reply to the copies of an invite | -3 | -3 | A lost reply waits for the next invite |
| The hint for [the date](ring-latency.md) | +2 | +2 | |
| Permits of 3 s, renewed every 1.6 s, not of 2 s every 0.5 s | -15 | -15 | See below |
| The answer's permit from one replica, unless the caller may refuse the previous one | -2 | -2 | None seen |
| Links to spares only after the answer | 0 | -12 | An answered call opens them later, outside this count |
| A direct call's second relay 5 s after the answer | -4 | 0 | The same |

So a call that is answered and lasts saves about 4 and 12 fewer than the table shows. One that nobody answers saves them all.

**Permits.** The rule is unchanged, and `models/permits.pml` counts in lifetimes. A login that replaces a ringing session waits up to 3.1 s, not 2.1 s, and so does every
takeover or resume at a replica that has just started. With round trips above 0.7 s that can pass the 4.5 s of one attempt, which is then refused and repeated. A machine that is paused with its clocks
rings for up to 3 s afterwards. Without witnesses a ring outlasts an outage of about 0.9 s, not 1.4 s. A caller's sign-out or block ends a ring within 1.6 s, not 0.5 s.
Rejected: 2 s renewed every second, which leaves the witnesses no time after one lost renewal; and 3.5 s, which saves one datagram and leaves a takeover 0.45 s for each round trip.

The longer wait shifted the phase of `ClockEraTest`, which then failed: a client that reaches one replica repeats its challenge just when that replica gets an exact clock. The replicas now search for the clock every 100 ms.
That is a margin, not a cure, since the request is still dropped and not held.

## Two attempts at 60 that were rejected

**The caller sends the fast heartbeat**, every 560 ms, and the callee one in 2 s. That covers a changed address with 22 heartbeats, not 29. It gave 78, with links to spares at the answer still in the count. And `AudioStartsInTimeWhenBothRelaysDieAtTheAnswer` cannot pass with it:
only the callee's heartbeats tell a caller that it must try the spares. Heartbeats that the relay itself sends would lower this count and no CPU time, and were not built.

**The second relay only after the answer** (`K_LATE2` in the prototype) gave 59. An answered call reserves it all the same. To see the cost, a third of the supernodes were killed within 1 s, every 10 s, among
2,000 clients at 120 calls a user-hour: six times the rate of `sharp-storm`.

| Five seeds, 17,800 calls | Failed | Of those, late or no audio |
|---|---|---|
| d3a7b77e | 42 | 4 |
| The prototype | 54 | 18 |
| With the second relay after the answer | 68 | 29 |

The second row is a cost of this work: about 0.08% more calls with late audio, at that rate of failures. In the examples, a supernode had died during the ring. Neither the early ring
nor the heartbeats explain it: switching either off changed nothing. On a later build, three seeds (10,700 calls; 29 failed and 3 late at d3a7b77e) gave:

| Spares during the ring | Failed | Late audio |
|---|---|---|
| Five at the callee, without links | 14 | 11 |
| Five at each end | 13 | 4 |
| The same, with links, as before | 21 | 10 |
| Five at each end, and the second relay at once | 14 | 10 |

These do not separate, so the callee names only its attachments, and the cause of the difference is open. At the rate of `sharp-storm`, 7,600 calls gave one failure, against none.

## Other findings

- Spares that were named before the first relay worked made the last calls of a full pool fail (`FullPoolTest`).
- A new relay with a lower path id started a search although the one in use was as good. It no longer does.
- Two expected failures passed by chance once the phases had shifted. Each now tries several phases or seeds.
