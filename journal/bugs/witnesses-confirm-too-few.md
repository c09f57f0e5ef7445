# Witnesses confirmed only 170 sessions a second

**Found by** [the flash restart of 300,000 clients](../results/flash-at-full-size.md). Three or four rosters with a limit of 200 each confirmed 110 to 220 a second together.

## Causes

The run kept no state of its rosters, so the first cause is inferred from its report, and the others are measured in a model.

1. **Too few leases.** A restart ends a lease, and a confirmation needs three. 90% of the members restarted, which leaves a roster under three with a probability of 39%. A renewal needed 21 members. The directory's last grants were at
   about 44 s, when only 31% of the restarted clients ran, so no returning member got a lease. The witnesses sent 296 kbit/s on average: they all answered at their limits, but most of the answers completed nothing.
2. **One roster confirms less than its limit.** Repeated requests take a sixth of the answers, and more if each of three vouchers must answer.
3. **The limit** was 200 for any uplink.

The model has the real clients, supernodes and witnesses of `tests/support/witness_network.hpp`, with one-way delays of 25 to 155 ms and 2% loss, and no limit on the supernodes' uplinks. The figures are confirmations a second of one roster, over 8 s.

| Members | Offered | Before | After |
|---|---|---|---|
| 31 vouchers | 600 | 166 | 598 |
| 31 vouchers | 1,500 | 163 | 653 |
| 31 vouchers, all with 5 Mbit/s | 1,500 | | 834 |
| 3 vouchers | 600 | 127 | 176 |

Unless stated, half of the uplinks have 0.4 to 1.5 Mbit/s, and the others 2 to 20, as in the scenario. The earlier limit ignored them.

## Fix

- For two minutes after a replica last counted a quorum, it renews the leases without one if a member lacks a lease and under 13 have one. A renewal is safe at any time, so the models are unchanged.
- Each kind of answer gets 45% of the witness's uplink. Confirmations stop at 1,000 a second, and are dropped by their nonce while datagrams wait for the CPU.

| Rejected | Why |
|---|---|
| A lease that outlasts a reboot, or the rest of a lease by a replica's clock | `STORED_LEASE` and `REMAINING_LEASE` fail in `leases.pml` |
| A confirmation by 19 members without leases | The device would report `signed_in`, and still get no permit |
| Renewals without a quorum for any time | A roster that has lost its members would never end |

**Cost.** If over 18 members restart and over 10 never return, password sign-ins wait up to two minutes longer. At 1,000 confirmations a second a witness writes its table every 2 s, by calculation. One with under 1 Mbit/s signs fewer than 400 rings a second.

**Tests.** `FirstMembersBackFromAMassRestartGetLeasesForTwoMinutes` and `WitnessRateTest`. A roster whose members all restart after the directory has failed still signs nothing.

A replica that restarts with them has never counted a quorum, and grants no such lease (`ExpectedFailureRestartedReplicasLeaseTheFirstMembersBack`; found by a tester, a model). If its start opened the two minutes, each restart of a replica would
begin a blocked roster's wait again. The time of the last quorum would have to be in the log. That was not attempted.

## At full size

In the next flash restart of 300,000 clients, `status` showed four rosters, and full coverage again at 55 s. While the directory was away, 500 to 1,000 devices a second signed in, against about 2,600 in the model. That gap is not traced.
The model leaves out the supernodes' budget, 10% of the uplink at 16 kB a request, and the machines' shortage of CPU time.
