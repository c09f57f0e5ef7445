# Short leases: a second pair of quorums

## Problem

A fence needs 21 of 31 members. If 11 vanish at once, the shard had no password sign-ins for 3 h 35 min. A storm that reinstalls 30% of the machines does that to 31% of the rosters, against the
promise that 95% of the restarting clients sign in within 10 minutes. That promise outranks the target of three hours of calls without the directory.

## What no design can do

Suppose that a set S of peers can permit a ring at time t after the directory's last message to it. Take one run in which S and the old device are destroyed, and one in which they are cut off. The directory
sees the same in both. So in the first it must refuse the takeover until t, or a replaced session rings in the second. A design chooses only which sets may ring at which age. 0.3 chose any 13, for 3.5 h.

## Options

Binomial tails for independent failures. *Blocked* is the share of rosters that block for over 10 minutes when 30% of the peers vanish. The other columns are the shares of rosters that cannot permit a ring.

| Signers for a ring | Blocked | 8% down | 17% down | 25% down | 40% down |
|---|---|---|---|---|---|
| 13 for 3.5 h, as in 0.3 | 31% | <0.001% | <0.001% | 0.002% | 1.3% |
| 16 for 3.5 h | 5.3% | <0.001% | 0.001% | 0.13% | 13% |
| 13 for 7 minutes, then none | 0 | 100% after that | 100% | 100% | 100% |
| 13 for 7 minutes, then 17 | 2.4% | <0.001% | 0.005% | 0.41% | 22% |
| **13 for 7 minutes, then 19** | 0.34% | <0.001% | 0.10% | 2.9% | 48% |
| 13 for 7 minutes, then 21 | 0.03% | 0.002% | 1.0% | 13% | 75% |

The target's outage has about 8% of the members down at its end, if they are older than 72 h. A network whose members have any age loses 40% in three hours, and there this change costs most calls
of the outage's last hour. Only the chosen row was built.

7 minutes, renewed every minute, cover the 5 minutes of `shared-patch`. Its wait of 7.5 minutes, a retirement of up to 15.9 s, and the minute that a replica's restart can lose, stay below 10.

Also rejected:

- **Earlier retirement.** A retirement needs the same 21 members, and a loss within seconds precedes any rule. In a large pool it would also retire rosters that supernodes still use.
- **No fence where no certificate is valid**, as after a finished sign-out. A client that has lost its state has not signed out, so it helps nobody in a storm.
- **19 acknowledgements after some minutes.** That spends the tolerance of two faulty members.

## Old programs

The wire version stays. An extended lease has a flag of its own, which a callee of 0.3 rejects: it fails calls after 7 minutes, and rings no stale session. A witness of 0.3 vouches alike for 3.5 h, so each renewal
records which members have short leases, and the others must be among the 15. The witness's record has a new version, so a downgraded peer discards the key under which it has promised short leases.

## Model

`models/witnesses/short_leases.pml` has 598,403 states, with 5 members, quorums of 3 and 4 against 4 and 3, one liar and one member of the old version. Its header lists seven variants that fail.

## Cost

The log has five times as many renewals: about 17 a second with 512 shards, by calculation. After 7 minutes, a ring waits for the 19th answer, and its evidence takes three datagrams for each roster, not two.

## Runs

`cedarline simulate`, one run each, on the files' own seeds. The earlier code was not run beside them.

| Scenario | Result | Bound |
|---|---|---|
| `shared-patch` | 0 of 4,552 calls failed | 0.1% |
| `flash-storm` | 8 of 2,350, or 0.34% | 0.5% |
| `long-outage` | 99.96% of 8,966 calls between signed-in clients were set up | 99.9% |

## What remains

17 or more vanished members still block for 3 h 35 min (`RosterTest.ExpectedFailureUsersSignInWithinTenMinutesAfterSeventeenMembersVanish`). So does a `restore` that cannot prove which roster was the last
(`RosterHandoverTest.ExpectedFailureUsersSignInWithinTenMinutesWithoutARecordOfTheLastRoster`): there S is a whole roster that only the lost log knew. By the argument above, only the third row of the table removes
both, and it ends calls after 7 minutes of every outage. Neither is a restart storm of 30%, except with the table's probability.
