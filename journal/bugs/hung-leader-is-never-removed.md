# A leader whose disk hangs was never removed

## Problem

`test_replica_whose_disk_hangs_is_removed[store]` failed once in a whole run, and then in 4 of 24 runs under load. In each of those, the hung replica
was the leader. Only the leader removes an absent replica, and it does not count itself as absent. The other two kept serving.

## Fix

| The hung leader | Before | Now |
|---|---|---|
| Its etcd answers | It gave up leadership only if it had seen its store lag, which needs a store that was caught up | A blocked replica transfers the leadership |
| Its etcd's database hangs too | Raft went on, but no request to etcd returned | It stops its member, once the others are a majority without it |

I first fixed only the first row. The new `test_leader_whose_disk_hangs_is_removed` then failed in 1 of 10 runs, and showed the second. Neither case fails
every time without its fix, because the lag detector often transfers the leadership first: one run of the new test on the old code passed.
With both, the two tests passed 30 and 20 runs under load.
