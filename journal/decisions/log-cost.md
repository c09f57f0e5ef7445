# The cost of the log

**Problem.** A log entry cost the tier 4-8 ms of CPU time whatever its size, and each of three replicas
appended one every 15 ms. That was about one core at any rate, and a third of a resume's cost.

All runs are of `tools/measure_directory.py --accounts 100000` with a core for each replica, on a 32-core
AMD EPYC guest at a load average of 40-160. That roughly doubles every figure, so only ratios count.

## Roofline

An entry needs three syncs, about eight Raft messages, one put and three watch events. At an estimated
50 µs for each wake-up with its system calls, that is about 1 ms for each tick, or 0.07 core.
etcd's profile has no hot spot: 16% is `fdatasync`, 24% Raft's streams, and 18% Go's monitor thread,
which woke 1,500 times a second.

## Changes

Cores at 2,000 resumes a second; the runs of one table alternated.

| etcd's settings | etcd |
|---|---|
| `GOMAXPROCS=2` | 1.13, 1.09 |
| `GOMAXPROCS=1` | 1.05, 0.97 |
| `GOMAXPROCS=2` and 2 ms of timer slack, which lengthens the monitor's sleeps | 0.89, 0.89 |
| Both | 0.85, 0.84 |
| Both, `GOGC=400` and a backend commit each second | 0.81, 0.79 |

`GOGC` is not kept, because it multiplies the memory of the retained entries. Commits are 500 ms apart.

| Version | Replicas | etcd |
|---|---|---|
| Before | 0.79, 0.74 | 1.07, 1.02 |
| Those settings, and no TLS on the Unix socket, with which etcd serves gRPC through `net/http` | 0.68, 0.64 | 0.67, 0.62 |
| And one entry for each tick, combined at the leader | 0.59, 0.66 | 0.46, 0.53 |

With the socket read every 2 ms as well, a later pair of runs gave 0.66 + 0.90 before and 0.50 + 0.38
after. An idle tier takes 0.22 core. Reading every 2 ms, and ticks 30 ms apart on a busy replica, were
not timed by themselves. gRPC's `poll` strategy and mimalloc's large pages gained nothing.

At 80,000 resumes a second, alternating, with each version's own load generator:

| Version | µs per resume | Granted |
|---|---|---|
| Before | 51.4, 43.8, 40.4 | 65%, 76%, 89% |
| After | 27.6, 29.4, 30.2 | 100%, 97%, 97% |

Up to 6% of that gain is the generator's: replicas no longer wake it. Its three cores were saturated,
so it sent in bursts.

## Distance left

Of a resume, the replicas' system calls have 40%, the log about 25%, libsodium 11%, and Cedarline's own
code 13%. On five machines, 2.2 entries were appended for each tick, not one; probably the log clocks
differ by more than the 5 ms that the leader waits. Slower heartbeats were not tried, because they use
up the margin of the election timeout.
