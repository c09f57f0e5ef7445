# A call had no audio in one direction for 20 s (K18)

**Found by** a model, in `storm scenarios/real-morning.toml --seed 101` on real processes ([the run](../results/real-network-results.md)).

**Cause.** Not proven, because that history is gone. It fits an end whose own uplink is full, and so the causes of
[K37](K37.md), which has the fixes, tests and costs.

**Rerun,** in simulation only: `cedarline simulate scenarios/real-morning.toml --seed 101 --out out`. A simulated run draws the same
kind of links and faults, but does not repeat the real one's calls.

| Commit | Calls that ended or were silent for 10 s | Longest silence after a relay's death |
|---|---|---|
| 6eebdbf | 0 of 2,963 | 2.6 s |
| 326c5ab | 0 of 2,963 | 2.2 s |

[Six other seeds](../results/simulated-storms.md) dropped none either. Silences of 10 s remain possible on links below about 30 kbit/s (K37).
