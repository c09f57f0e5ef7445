# The witnesses' load in a flash restart

**Problem.** When 90% of 4,500 clients restarted on one core, with a healthy directory, witnesses sent 1,300 datagrams a second and took a quarter of the core.

We guessed that late clients took the directory for silent. A trace of a real run refuted that: of 1,365 requests, none followed a silent directory, 43 were from devices that had yet to report `signed_in`, and 1,261 were the background confirmations of
sessions that had been granted at once. Their window is 6.25 s for each supernode, and the pool had shrunk to 4.

The figure is `witness_kbps_mean` of that restart in `simulate`, for 150 s.

| Version | Seed 1 | Seeds 2 and 3 |
|---|---|---|
| ff8d915e | 32.3 | 32.2, 35.0 |
| b96afe5d | 28.3 | |
| A device that is not attached 2 s after its grant takes the long window ("Spare the witnesses in a storm and beside a busy directory") | 33.3 | |
| Also one whose pool is a third smaller than at its last grant ("Take a shrunken pool for a storm when spreading confirmations") | 27.5 | |
| **Instead of both, each supernode has a budget for them** | 7.3 | 7.2, 6.3 |

A device cannot see the storm: every one attached in time, and most had their last grant from a pool that was still growing. A supernode sees the rate. The request is marked in its nonce, because its layout is fixed, and so a supernode
of 0.3 simply passes it on. `witness_kbps_max` did not fall: 36 to 79, against 65 to 79. The real run was not repeated with the budget.

**Cost.** In a storm, a clone of a machine in a network of under 400 supernodes can ring without the directory for up to 42 minutes, as in a larger one, and not for 6 s per supernode.

Three smaller loops were cut too. Each has a test, and none was measured in a storm.

- A device whose resume is booked waits 2 s for its validation, not 0.5 s, whatever its supernode says of the directory.
- After the witnesses have failed, the next attempt starts with the directory. It used to ask only them.
- A request to the witnesses backs off once every attachment has been asked. A client that hears nothing sent 57 datagrams for one permit, and now at most 40.
