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
