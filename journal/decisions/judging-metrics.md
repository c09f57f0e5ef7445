# How promises and metrics are judged

The checker decides whether every other change is an improvement, so a checker that passes a broken
system is the worst defect. Several definitions can be read in two ways. The rule was to take the
reading that a broken system cannot exploit, and to count in the report what is left out.

All figures are from `cedarline simulate` unless they say otherwise.

## Time to callable ends at the ring

"From the start to the earliest dial that rings" can end at that dial or at its ring. A caller
retries for 4.5 s, so a dial at the moment of the start usually rings. On `sharp-storm` with 4,000
clients (163 probed starts), recomputed from the history by a separate script:

| The sample ends at | p50 | p99 |
|---|---|---|
| The dial | 0.010 s | 0.510 s |
| The ring (chosen) | 0.718 s | 1.257 s |

The first row is the probe schedule, not a property of the system. The second is never smaller, so a
bound that it meets holds under both readings. The script and the checker agreed on these figures
and on the amplification (1,243 attempts over 1,238 starts).

## Other choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| A busy reply | It counts only if the callee's records show a call. | Trusting the reply. It was 60 of 358 calls in the run above, enough to hide any failure rate of interest. |
| An end dies 2 s after the dial | The call is left out, whatever its outcome. | Leaving out only failures lowers the rate. |
| The system ends a ring before the answer | A failed call. | As a success, it rewards a ring that nobody can answer. As a dropped call, every directory outage would break continuity by design. |
| A partition from the directory alone | The client still counts, since it can tunnel. | Excluding it leaves the tunnel untested. |
| The worst 10 s | Sliding windows. | Fixed windows halve a burst that straddles a boundary. |
| Supernode load | The clients' own view of their primary. | A supernode's count includes dead clients, and is the system's opinion of itself. |
| The deviation in `recovery_time` | That of the measured baseline, scaled to 30 s. | The Poisson deviation of a 30 s window alone. At 20,000 clients a 10 s baseline holds about 11 attempts, so its own error dominates. |
| The end of `recovery_time` | The first good window; later bad ones are counted. | Requiring all later windows would fail an estimated 3% of healthy seeds on a low baseline. |

## Probes and users with two devices

A probe dials a user, but measures a device. That gave two wrong samples, with different causes.

| Symptom | Cause | Fix |
|---|---|---|
| A start of 386 s on 100 machines | A replaced device restarted and asked for a probe. The checker opened a sample for the user's current device, from its unprobed start. | The dial's record names the probed device. |
| Device 10827 "never rang" (sweep, 50% in 20 min, seed 1, commit 1006b62) | It was a second device whose login waited 2.1 s for a permit: its own probe had just rung the first device. The prober reported success, so the probing ended. The device was signed in and attached after 2.5 s. | For a user with two devices, a success counts only if the probed device has rung or is in a call. |

The first guess, that both had one cause, was wrong. The second did not recur at 087bbe6, and was found
by rebuilding 1006b62 and reading its history.

## Deliberately broken builds

Unit tests show that each rule rejects a constructed history, but not that the workload produces
such a history. So five one-line defects were put into the product, one at a time, and `faults` was
run with 1,500 clients and 40 second-device logins per user-hour. The unmodified build passed.

| Defect | Violations |
|---|---|
| A sign-in does not wait for permits to expire | 7 `no_stale_ring`, 3 `single_session` |
| A replaced session is granted permits | 4 `no_stale_ring` |
| A removal from a list whose size is a multiple of 97 loses another contact | 1 `durability` |
| The sign-in timeout is 5.1 s | 152 `sign_in_deadline` |
| The directory ignores the age of a retried login | 120 `single_session` |

Two first guesses were too lenient:

- A login was treated as concurrent with everything until it succeeded. That accepts a retry which,
  after a partition heals, displaces a login sent many seconds later. Logins more than 5 s apart are
  now ordered. The last defect above needs this rule, and in 1 of 60 random fault schedules it found
  a real case, after all replicas had been killed.
- Any final refusal marked a client as having no session, which excused all its calls. Now only
  `superseded`, `wrong_password` and `unknown_user` do, and a promise verifies each.

## One pass, and the history format

The checker keeps state for each device and judges each call a fixed time after its first record,
so the simulator streams into it. On synthetic histories of 25 records per client, with the 32-core
machine oversubscribed by other work (load average 30 to 130), one run each:

| Clients | Records | Check and write the history | Peak memory |
|---|---|---|---|
| 300,000 | 7.7M | 8.2 s, also when read from the file | 219 MiB |
| 8,000,000 | 204M | 315 s | 5.0 GiB |

For the size of one host's history, a tenth of the devices of `patch-morning` with 3,000 clients
gave 8,596 records:

| Encoding | Size |
|---|---|
| JSON objects, zstd level 3 | 88 KiB |
| JSON objects, level 19 (first choice; see `many-machines.md`) | 63 KiB |
| Positional arrays with time differences, level 19 | 52 KiB |

Arrays save 16%, but a line could no longer be understood or found with `grep` by itself, and that
is how failed calls are debugged. The result is above the goal of about 50 KiB. That run sampled all
media, and a quarter of the clients for probes and presence; larger runs sample less.
