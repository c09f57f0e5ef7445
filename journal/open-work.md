# Open work in 0.3

What the known issues do not show: what was not run, what got worse, and what must be decided. All testers were models. Nearly every run
shared 32 cores with seven other workloads, at a load of 100 to 290, so real-time results are weak and long simulations were cut short.

## Mechanisms

| Mechanism | State |
|---|---|
| [Witnesses](witness-protocol.md), [rosters](roster-records.md), [certificates](certificates.md) | Built. [`slow-replica-links` still misses its target](outage-storms.md#runs), and few seeds ran on the last code. No rival design was built. A refusal by 13 signatures has no model, and neither have the floors' list versions and installations |
| [Even counts](even-counts.md) | Built. The audit passed on its own seed at each count, and on seven of eight fresh ones; [the eighth](login-order.md#two-late-challenges) was not repeated after its fix. [Slow disks](slow-disks.md) still slow a restart. The three directories have [9,631 lines](migration.md#the-size-of-the-recovery-code) |
| [Debian 13](debian-13.md) | It builds. [`make test` ran in part](debian-13.md#the-whole-script), with three failures. The upgrade passed before even counts and witnesses |
| [Administration](administration.md) | Built, without a model, a broken build or a fuzz target. `real-morning` has not run with it. A running session outlives a raised minimum version. `restore` can revive a used token |
| [Certified stores](certified-stores.md) | A wrongly applied entry is still found only by a comparison. The seeded schedules do not run its rules |
| [Supernode standing](supernode-standing.md) | The security rows are only narrowed. The eviction rule has no model |
| [Low rate](low-rate.md) | Slow ends can still drop a call after a pool loss: `split-group-presence` did with seed 2 |

[Some formats](migration.md) of earlier versions are still handled where they are read. A client command is still described once for each interface.

## Outside tests

| Topic | Minutes | Result | Not tried |
|---|---|---|---|
| Directory, 3 to 6 replicas, stores, histories | 31 | No lost write in 55 runs with 34,000 writes. The audit's outages of 18 s came from its own router, short of CPU time. Three more audits at four replicas failed, mostly through two faults of the audit's checker, now fixed | Real power loss, EIO, witnesses during `restore` |
| Witnesses | 33 | No stale ring. [Six finds](bug-outage-finds.md), five fixed | Delay, loss, lease expiry, splits |
| Accounts, invisible users | 28 | Six finds fixed, two of them leaks. [Three open](bug-revocation-leftovers.md) | Partitions, `restore`, the library, size limits |
| Sessions | 26 | Three finds fixed, two open; all concern password changes or copied state | Power loss, partitions, a program written for 0.2 |

No second tester has tried these fixes, the erasure of witnesses, the removal of a hung leader, or the supervisor's TLS server. The 2,005 random outages preceded them. Small finds without a test:

- A suspended or deleted supernode stays listed for about 20 s. A user named like `1.2.3.4` cannot be banned by name. A JWT with `typ: at+jwt` is refused with a message about its signature.

## Guarantees that are weaker than before witnesses

- [Lost witnesses block password sign-ins](bug-lost-witnesses-block-sign-ins.md) for up to a lease. Version 0.2 kept `storm_recovery` there.
- A callee that is paused with its clock rings for the rest of a witness permit. If the caller's machine is paused with it, [it can also answer](answer-permits.md).
- A resume no longer excludes a clone of a whole machine at once. After a password change during a call, a modified copy can dial until that call ends.

## Worse than 0.2

- A takeover waits up to 15.9 s if witnesses have signed for that user, or before a restart for one of its bucket.
- Clients with round trips above 0.6 s update their hints more often: `cases/distant-calls` has a `directory_amplification` of 2.8 to 3.1, [not 1.2](ring-latency.md#distant-calls).
- Ring permits last 3 s, not 2 s, and more calls have late audio when a supernode dies during the ring: [the costs](call-datagrams.md).
- A `--relay-only` caller fails at round trips above about 740 ms, and costs supernodes 21 datagrams instead of 14. A link handshake verifies two signatures.
- `sharp-storm` on its own seed had an `audio_gap_p99` of 1.1 s, against a bound of 1 s. Seeds 3 and 4 passed. Not traced.
- Not measured again: with every uplink at 256 kbit/s, presence violations rose from 2,700 to 7,000. `thin-pool-presence` with seed 2 failed 1.08% of calls instead of none.
  `relay-capacity` failed 24 to 38% of calls with `--media-sample 0.1`.
- Two disputed stores now both stop serving.

## Changed checks

A model reviewed the tests that changed up to 800b66e, and found eight that were looser. These are strict again, or replaced: the permit of zero latency, the loss of a dominant supernode,
writes during a resize of one replica, the relay's smaller uplink, the owner's cut in the salt test, and both deleted expected failures. Two remain: `test_takeover[cloned_state]` accepted two end
reasons, and one new test waited 1,001 ms instead of 1. Neither was looked at again.

I read the removed assertions of the later changes, and the checker's, up to f205a658:

- `call_failure_rate` leaves out a stranger's call to an invisible user, which [must now fail](bug-M13.md). `time_to_callable` does not probe such users.
- The harness's callee sends audio from `answer` on, as the product's voice does. Its effect on the metrics was not measured.
- `FailsInTimeWithoutTheDirectory` became three tests, because that answer now succeeds. The broken build `no_retry` became `late_retry`.
- The audit judges a ring before the grant by the inherited login. A tester found that `callee_rang` then excused a killed callee without a grant, even a replaced one. It now excuses only a current one; that change has no test.
- The test with two relay-only ends allows gaps of 250 ms; the earlier one, with one such end in effect, 200.
- The weakened variant `LASTING_PLACEHOLDER` no longer failed once counts start at three, and got a new assertion. `RAISE_ON_A_MAJORITY` fails another assertion than before. Nobody else has checked these two.

Many new tests were not seen to fail without their change, and several models were written with the code.

## Runs

- The reproduction scripts of earlier finds last ran at 5f20a9b: 135 of 140 held. The other five stop at the refusal to resize from or to one replica in place; [their replacements](signed-history.md) are tests.
  Those that speak the wire protocol need the new ticket.
- On real processes at 800b66e, `pool-loss` passed with seed 22: 0 of 1,645 calls failed, and orphans took 3.5 s at p99. `sharp-storm` was cut off by a timeout of 325 s.
- **Not run on this code:** `real-morning`, `sharp-storm` and `pool-loss` on real processes; most existing scenarios in simulation; any benchmark; `tools/check_installation.sh`.
  The figures in the README and the manual are those of earlier versions.
- `TelemetryTest.LateRingIsAFailure` failed with one other random stream. Not traced.
- These new real-process tests were looped fewer than ten times: `test_even_counts` (7), `test_rosters` (4), `test_restored_session`, `test_region_split`, `test_messages`, and the testers' additions.
