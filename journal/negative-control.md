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
never binds there. A pool that must promote flaky peers (`flaky_eligible_fraction=0.85`) is the case
that could justify it, and has not been run. If it gains nothing there either, it should be removed.
