# Judging witnesses

The harness and the checker were extended by a model that wrote none of the witnesses' code.

## Standing

The directory prefers the peers with the longest uptime that it has observed. A warm-up lasts at most 160 s, so it observes none worth the name.

| Option | |
|---|---|
| Let peers claim their seeded history | A claim is not an observation, and the product must not trust one |
| Simulate days | 3 hours of 5,000 clients already take many minutes, and `storm` cannot do it at all |
| No standing | Members have random ages. By [the arithmetic](witness-model.md#arithmetic), 2.4% of calls then fail after 3 hours, which no running network would see |
| **Store it** | Chosen |

Before the replicas first start, `store_observed_uptimes` writes the directory's own uptime record for each eligible host that starts online, in the simulator and in
RocksDB alike. The value is the age of the host's current session, and minutes for a flaky host. That understates what a directory would hold, which also counts earlier sessions.
The product has no hook: it finds the records, sees role reports in the warm-up, and commits and leases a roster by itself. Later arrivals start at zero.

**The age must agree with the rest of the session.** The workload drew the two independently, so an old peer left as soon as any other, and no preference could have
worked. In a renewal process their joint density depends only on their sum: given a remainder r, the age is Lomax with shape 2.5 and scale 1.5 x mean + r. The age is now
drawn that way. The remainders, and so every existing schedule, are unchanged. A peer's own history keeps its independent age, so that the election of
supernodes gains nothing and earlier results stay comparable.

## What the checker had assumed

| Assumption | Now |
|---|---|
| A resume is above every earlier epoch, so a replaced device that resumes shows as "took the session back" | A restored session stays below its replacement, and passed. `signed_in` is a violation in a process that started after the replacement, or over 5 s after it |
| Each process gets its epoch from the log | The device counts, so a repeated epoch is checked |
| A device that never reported `signed_in` has no session | It may have stored a certificate. A later login replaces it too |
| A replica has one fault of each kind at a time | The end of one of two overlapping faults had ended both |

**The judgement of revoked resumes was incomplete.** It required the device's latest attempt to be a resume, and kept that from the previous process. So a device that lost its
acknowledged login, and reported `not_signed_in` at its start without any attempt, passed. Its excuse, a process that was killed during a login, is right, and had no test.

## Splits and lost replicas

Only an island's hosts filter peers, by the region of the address. `swarm` cannot, because its hosts share addresses. The metrics leave out pairs that a split separates, and
keep the pairs within each side: an island's calls are the ones that witnesses exist for.

The simulator does not run the recovery protocol. With `lost_count` alone it would have resumed any majority, where real replicas wait for an operator. It now stops the log for
good if a formation would lack more than the one replica that an even count can spare.

## Broken builds

Both run `tests/mutants/witnesses.toml`, which the product passes.

| Build | Stale rings on seeds 1, 2, 3 | Caught by 40 random outages |
|---|---|---|
| `no_fence`: a takeover waits for no witness | 33, 32, 37 | 14 |
| `disjoint_quorums`: R = 3 | 19, 27, 10 | 6 |

The first `no_fence` only kept the floor from the witnesses, and its scenario hid old devices until an outage began. Nothing rang. The cause was not traced: notices and
the witnesses' highest ticket both stop such a device too. The fence is the only defence where the old device and R witnesses are on the other side of a split.

`no_retry` became `late_retry`. Takeovers now often wait for a fence, and without any retry 16% of the writes had no session to read them back, so the run was invalid.

`no_permit_wait` then passed its scenario, whose pool now has a roster. I assume that the fence's delay hid it. It runs `permits.toml`, without a roster: 10, 15 and 8 stale rings on seeds 1 to 3.

## Random outages

`simulate scenarios/random-outages.toml --random-faults N --outages`: 200 clients, 48 of them eligible, 120 s and about 5 CPU-seconds each.

| Schedules that had | 1,167 at `9fe9ce68` | 1,773 at `38a6d703`, and 232 at `055500fe` |
|---|---|---|
| Acknowledged floors | 1,167 | 2,004 |
| Rings without the directory | 777 | 1,351, with 132,162 rings |
| Rolled-back witnesses | 791 | 1,389 |
| A takeover granted across a split | 264 | 410 |
| A dial from or to a replaced device without the directory | 391 | 650, with 4,419 dials |
| A violation | **8** | 0 |

24 more of 30 minutes passed at the first commit. No schedule outlasts a lease, splits a shard, restores the directory or has a lying witness; only models and unit tests cover those.

| Find | Cause |
|---|---|
| Seven schedules: a user's only device was told `not_signed_in` | A restart after a password change whose outcome it did not know. Fixed; the seeds pass |
| One: a stranger rang an invisible user | The checker was wrong: the two had dialled each other |
| The broken builds' own scenario: every takeover was refused from 140 s on | Under 70% loss the directory abandoned a successor every 2 s. A witness keeps 16 memberships and forgets the oldest, which was the live roster, for good. The directory now backs off, so by calculation it takes half an hour. The witness now forgets rosters without a lease first. A restart ended every lease, so it now stores that a roster has had one (`MembershipLimitTest`). The first guess, that absent members were no longer polled, was wrong |

The schedules judge only safety, so they could not have shown the last. In 78 of the 2,005, a takeover still waited at the end. Of 31 such schedules that were read, 30 had lost a replica or
the state of many witnesses, after which the design waits for an operator or a lease.
