# Making the naive preset a valid control

## Problem

A collapse shows something only if the storm causes it. In a first trial of `cascade` with 4,000
clients, the naive preset failed 100% of calls, but its pool was empty 2 s into the measured period,
8 s before the event.

## What was tried

| Naive `cascade` | Before the event, or without it |
|---|---|
| 4,000 clients, the default warm-up of 44 s | Collapsed. Supernodes were over capacity just after the switch from the warm-up's default policy, probably because the pool had not yet balanced. |
| 4,000 clients, `--warm-up 100s`, no storm | 1 of 126 calls failed; no overload exit |
| 20,000 clients, the default warm-up of 99 s, no storm, three seeds | 0-0.29% of calls failed; no overload exit |

## Choice

The preset is unchanged. Every reduced batch sets `--warm-up 100s`, and
`scenarios/batches/failures.toml` keeps the run without a storm.

## A wrong guess in the ablation

We expected `quota_ramp` to matter in `flaky-pool`. Every tabulated metric was identical with and
without it. A proven candidate starts with a quota above the target of 200, so the ramp probably
never binds there.

It binds when the pool must promote flaky peers, and there it did harm. `flaky-pool` with 2,000 clients,
`flaky_eligible_fraction=1`, 10 contacts and 10 calls of 10 s per user-hour (about 2,700 calls), seed 5
unless two are given:

| Build | Failed calls | Orphan recovery, p99 | Amplification |
|---|---|---|---|
| A ramp from 10% of the capacity | 23 | 12.3 s | 4.3 |
| The reliability threshold falls four times as fast below 0.45 | 15 | 10.4 s | 4.1 |
| That, without the ramp | 1 | 2.5 s | 2.2 |
| That, with a ramp 100 times faster in a shortage (rejected) | 4 | 5.5 s | 3.0 |
| That, with a ramp that starts at the target (chosen); seeds 5, 6 | 5, 6 | 6.7 s, 8.5 s | 2.1, 2.2 |
| The same commit without the ramp; seeds 5, 6 | 2, 0 | 3.2 s, 1.2 s | 2.3, 1.9 |

No case was found in which the ramp gains anything: with two standbys, the crash of a full supernode
costs little, while a refused client costs calls. It now only keeps an unproven peer from filling beyond
its target, and even that costs a few calls in this extreme. It remains as a named defence that
scenarios can switch.

The faster threshold matters more when such a pool starts empty. In `demo` with 2,000 clients, failed calls
fell from 133 of 229 to 7 of 213 with only flaky peers, and from 20 of 211 to 11 of 207 with
`mean_session=3m`.

## The attachment's switches

| Switch | When off |
|---|---|
| `standby_count` | 0 gives one attachment. |
| `ticket_reattach` | The loss of the primary ends the session, and the client signs in again. |
| `jittered_backoff` | The search retries every second, and asks the directory every 3 s. |
| `refuse_when_full` | A supernode admits everyone at once, ignores its queue delay, and quits when it is over capacity. |
| `history_election` | Reliability is `uptime / (uptime + 1 min)`, and flaps are not penalized. |
| `draining` | A supernode leaves at once. |
| `forwarding_checks` | No probes. |
| `liveness_pings` | No pings: a total loss is noticed at the next keepalive, within 4 s. |
| `location_hints` | The client does not update the hint. |
