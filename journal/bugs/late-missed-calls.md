# A quarter of the missed calls are late in `consumer-outage`

**Seen** in [the run of 300,000](../results/full-size.md): 945 of 3,770 missed calls had no event 60 s after their callee's return. Its history was not kept.

**Traced** in a simulation of the same scenario with 8,000 clients, 2 calls an hour and seed 9003, by joining each failed dial with its callee's next start and its `missed_call` event.

| Missed calls | Count |
|---|---|
| Within 60 s | 185 |
| Late, because the callee returned, or the dial failed, while the directory was away | 43, all within 25 s of the directory's return |
| Late for another reason | 0 |
| Without an event | 1 |

A missed call is stored in the directory, and the metric does not subtract an outage. Five minutes are 19% of the run, as here. With 300,000 clients, a caller's queued report also waits for up to 4 minutes after the return
(`compute_background_backoff_max`), which would give about a quarter. But the simulation of 300,000 counted only 394, so this does not explain all of the 945. The rest needs the next run's history.

**Not explained:** the call without an event. It failed in the outage, and its callee saw another missed call 14 s after the return. The harness lists and then, half of the time, clears the missed calls 2 s after an event.
A report that arrives just before that is erased without an event. That is a guess: the history records neither command.

[The next full-size run](../results/outage-at-full-size.md#what-was-traced) kept its history, and agrees with both explanations.
