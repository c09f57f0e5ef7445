# The presence `unknown`

**Problem.** A client had only `online` and `offline` for what it could not know. It kept a stopped user online while
[the pool kept restarting](../bugs/restarting-pool-shows-dead-users-online.md) or while it was cut off, and showed a running one offline in
[a split pool](../bugs/pool-partition-breaks-presence.md), behind [a short uplink](../bugs/K16.md) or after a refusal for a quota.

**Mechanism.** Each Check carries an age: the subscriber has every change that is older. A member adds its staleness. A server lists the
64ths of the user ids whose group has been unconfirmed for 45 s. The fields are absent in a healthy pool. The timer that showed everyone
`offline` 30 s after a refusal is gone.

| Option | Outcome |
|---|---|
| One age for the whole server | Rejected by reasoning: one bad group of 512 would make every contact of every client unknown. |
| The age since the queue was last empty | Wrong. A queue with 1 s of delay is never empty in a storm: 1,534 `unknown` displays in `split-group-presence`, seed 2. |
| The start of the last complete pass over the queue | Kept: 11 on that seed. |
| Counting a group's 45 s from the server's start | It showed `unknown` for 10 s in `EmptyGroupFallsToItsSuccessor`. No member confirms anything in a new pool's first 15 s, so the count starts after them. |
| `unknown` from the sign-in until the first Check | Rejected by reasoning: two more events for each contact at every start, for a second of doubt. |
| Ending `unknown` at any update of the contact | Rejected: it would show when an invisible user publishes. Only a change of the presence ends it. |

**Cost.** The checker counts `unknown` as wrong, also where the held presence happened to be right. So it can only add violations, and it
added one: in seed 4 of `split-group-presence` a client on TCP had a retransmission timeout of 4 s behind its owner's upload. Each request
timed out at the cap of 10 s, and it went from server to server for 100 s. A client's cap is now 30 s.

The report counts these displays as `presence_unknown_displays`. Of about 5,000 samples they were 0 to 90 in 16 of 18 runs of the
[three storms](stranded-members.md), and 208 and 1,203 in two runs of `thin-pool-presence`.

**Tests.** `UnknownPresenceTest`, and `PresenceLag.Unknown*` for the checker. `PresenceQuotaTest.RefusedClientBacksOffPublishesAndShowsNoStalePresence`
expects `unknown` where it expected a false `offline`.
