# One standby or two

## Problem

A client is uncallable while all of its supernodes are dead, until it notices and attaches again. If
a share p of the pool dies before that, one standby leaves p² of the clients uncallable and two leave
p³. Each standby costs keepalives and a table entry.

## Options

From `scenarios/batches/ablation.toml` at commit 1006b62: `simulate`, 5,000 clients, about 6,500
calls per column. A range is over three seeds of `sharp-storm` or two of `cascade`.

| | None | One | Two |
|---|---|---|---|
| `sharp-storm`: failed calls | 0.47-0.91% | 0-0.045% | 0 |
| `orphan_recovery_p99` | 9.6-12.1 s | 1.3-7.5 s | 1.1-1.2 s |
| `directory_amplification` | 2.47-2.82 | 1.07-1.08 | 1.00 |
| `idle_client_kbps` | 0.23-0.27 | 0.26-0.29 | 0.34-0.35 |
| `supernode_control_kbps_mean` | 260-272 | 293-308 | 275-294 |
| `cascade`: failed calls | not run | 0.10-0.13% | 0.03% |
| `orphan_recovery_p99` | | 8.7-8.9 s | 5.6-9.2 s |
| `time_to_callable_p99` | | 1.3-1.4 s | 1.7 s |
| `directory_amplification` | | 1.46-1.52 | 1.16-1.31 |

## Choice

Two. One misses the 5 s target for orphans on the worst seed of `sharp-storm`, and sends more clients
to the directory. The failed calls point the same way, but there are only eight against two. The
second standby costs a client about 0.07 kbit/s of its budget of 1. We expected a supernode to send
more too. These runs cannot show that: clients drop their surplus standbys just before the measured
period, and the traffic that follows may be in the mean.
