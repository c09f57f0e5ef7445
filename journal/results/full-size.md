# The full-size runs of 0.3

## Questions

Written before the runs. [The last attempt](time-at-full-size.md) was invalid, because two cores were too few for 2,143 clients and the machines' network tunnel.

1. With four cores on each client machine, and the fixes since, is `consumer-outage` with a power cut valid, and does it keep its promises and targets? One machine cannot hold a process for each eligible peer.
   A rehearsal on ten client machines comes first, with the same load on each.
2. Does the simulator predict that run's time to callable within 20%? What does it show for a million clients? Each simulation needs 32 otherwise idle cores for most of an hour.
3. Do six replicas of 8 cores take 30M resumes in 10 minutes, with as many accounts as their disks hold? That needs 48 cores for the replicas alone.
