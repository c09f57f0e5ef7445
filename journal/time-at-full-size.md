# Where the time goes at full size

## Questions

Written before the runs. One machine of 32 cores holds 300,000 clients only with shared signature checks and without a process for each eligible peer, so it cannot answer these:

1. In `consumer-outage` with a power cut, how long does a restarted client take to become callable, beside the least that its links allow, and what does it wait for? Which are the last?
2. What stalled eight machines for 3 to 8 s in the run of version 0.2: the machine, or the harness?
3. Do witnesses, which have run with at most 20,000 clients, carry 300,000 through the outage and the directory's return?
4. What breaks first in a storm that is far sharper than the brief's?

The size is the smallest known to work: 140 client machines of 2 cores, because a machine's ephemeral ports suffice for about 3,000 clients, and six replicas of 4 cores.
