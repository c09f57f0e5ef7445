# A restarted pool of elected supernodes served only after 12 to 24 s

**Found by** a model, as a tester. It repeats on real processes with 1 to 8 elected supernodes, killed and restarted at
once. In 12 restarts the first served after 12 to 24 s; a relayed call was silent for 16 to 18 s in two, and ended in ten.

**Cause.** A crash after a short run lowers a peer's reliability to a third or less. The restarted peers so waited for the
threshold to fall, and then for the draw of an empty pool, which is sized for thousands of candidates. Their refusals
kept clients away for 3 to 9 s more. A second cause also affected operators' supernodes: a call's traffic reopened the
link to the restarted process, which then answered pings, so the client noticed only at its keepalive.

**Fix.** A peer that finds the pool empty serves at once if clients, its own included, still ask it to attach. That bounds
the promotions by the size of the old pool. Its refusals meanwhile name a third of the time. A client sends a keepalive
when an attachment no longer knows its link.

| Real processes | First supernode, s | Longest silence, s |
|---|---|---|
| Before | 12 to 24 | The call ended |
| The election's fix, 24 restarts | 0.1 to 0.2 | 7.7 |
| Both, 15 restarts | 0.1 to 0.3 | 1.7 |

**Tests.** `RestartedPoolWithoutHistoryServesItsClientsAgainWithin5Seconds` and
`ClientsAttachToARestartedPrimaryOnceOtherTrafficShowsTheRestart` failed before.
`SupernodeThatKeepsCrashingDoesNotReturnToALivePool` guards the other side.

**Cost.** Unreliable peers return to an empty pool ahead of better ones. `sharp-storm`, `pool-loss` and `cascade` at 2,500
clients, seeds 1 to 4, gave the same metrics before and after.
