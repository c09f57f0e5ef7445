# Calls dropped when 90% of the supernodes left gracefully (K15)

**Found by** a model, in simulation, on 2 of 6 seeds. A model tester then showed it with all supernodes, and with an abrupt loss.

**Cause, fix, tests and cost** are in [bug-graceful-pool-loss.md](graceful-pool-loss.md): promotion was too slow, and only the
directory knew the new supernodes.

**Rerun,** at commit 326c5ab, on the fresh seeds 21 to 26. The second row adds `--set event.0.graceful=false --set event.0.supernode_fraction=0.9`.

```sh
cedarline simulate scenarios/cases/graceful-pool-loss.toml --seed N --out out
```

| Loss | Dropped calls | Longest silence of each seed | Orphans, p99 | Presence, max |
|---|---|---|---|---|
| Graceful, all supernodes | 0 of 1,333 | 2.2-4.1 s | 5.3-12.0 s | 27-35 s |
| Abrupt, 90% | 0 of 1,320 | 2.9-6.2 s | 4.2-10.1 s | 25-56 s |

No promise was broken. The first report's scenario is gone, and none of this ran on real processes.
