# Replicas in several regions

**Problem.** The directory's timeouts were chosen on loopback. With round trips of 30-145 ms a commit takes up to 300 ms.

| Fixed value | Effect at that distance, by reading | Now |
|---|---|---|
| 4 batches in flight | Further batches were 100 ms apart, and their wait counted as overload | 4 beyond those of one shortest recent commit |
| A repeat after at most 300 ms | A distant replica repeats healthy batches | That commit time plus 100-300 ms |
| Only the 4 oldest batches are repeated | With more in flight, recovery from an election would take several commits | All overdue ones, once, when the log resumes |
| The stream to the leader is closed each second, awaiting its status | Batches beyond 4 were dropped during that round trip | The next stream opens at once |
| Lagging: 100 ms behind a majority | A status may outrun the entry | Plus the longest round trip |
| Election timeout 300 ms | Shorter than one TCP retransmission | 300 ms plus one round trip, or 3 round trips |

etcd's guide asks for an election timeout of ten round trips. That is 1.5-2.9 s here, and a call fails if its permit takes
about 2 s. With pre-vote, a follower that times out early disturbs nobody.

The proposer uses its own commit latency, not the supervisor's round trips, so the simulator runs the same rule. A slow disk
then looks like distance. By calculation, a window that simply grew would double the entries that `SlowLogTest` allows, so the
batch interval also grows, by 15 ms for each 150 ms.

## Results

Five real replicas behind a delaying TCP proxy, without loss; `cedarline load` with 2,000 resumes and 200 permits a second;
the leader killed after 14 s. The versions ran side by side, at a load average of 70-107, on two sets of round trips.
The newer version includes unrelated changes, and the rows above were not timed one by one.

| Four runs each | 0306744 | Now |
|---|---|---|
| Repeated batches, healthy | 0.9%, 2.4%, 1.4%, 1.8% | 0, 0, 0, 0.2% |
| Permit p50, healthy, ms | 206, 219, 206, 210 | 170, 164, 180, 191 |
| Permit p99, healthy, ms | 361, 382, 368, 361 | 270, 270, 276, 309 |
| Slowest permit across the failover, ms | 1,126, 1,157, 1,416, 1,268 | 1,110, 1,236, 1,302, 1,287 |
| Lag reports, refusals, timeouts | 0 | 0 |

We had expected the old version to report lag and refuse sign-ins. It did neither, so the wider lag limit is only margin.
Failover is no faster: the election timeout is up to 145 ms longer. Its benefit under packet loss is unmeasured, because
this kernel has no netem.

In a `storm` of 1,000 clients with such replicas and three leader kills, each election ended 0.7-0.8 s after the kill, and
none of 1,264 calls failed.

**Not built:** moving leadership to the most central replica.
