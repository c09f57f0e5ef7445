# Serving without absent replicas, and changing their number

**Problem.** An audit found two needless outages and a loss.

1. A follower's link to the leader was cut for 70 s. It gave up its vote after 60 s, so when the leader died, two healthy
   replicas stayed down. `test_follower_with_a_cut_link_keeps_its_vote` reproduces that at 0306744.
2. With one of three replicas gone, for however long, a restart of another needed an operator.
3. The number of replicas was changed by a backup and a restore, which lost the writes in between.

## What can be automatic

A write is on q disks. A formation without m replicas is safe against u rollbacks only if m + u < q, and we promise
u = q - 1. So m must be 0: the missing replica has to be provably outside every quorum.

| Option | Verdict |
|---|---|
| Form from a majority after a timeout | Loses a write (`MAJORITY_OFFERS`) |
| Trust a voter that never restarted to have every write | Wrong: the two others may have committed without it, and one of them been rolled back |
| Remove the absent member, and let etcd's quorum shrink | Loses a write (`SHRINKING_QUORUM`) |
| Remove it, keep the quorum size, and record who remains | Chosen |

etcd has no quorum size of its own: three voters commit on two. Keeping a partitioned replica's member as the fourth
would let it count again when the network heals. So the fourth voter is a placeholder, at an address that nobody serves.

The record is in the log, which orders it, and is copied into `log/generation`. Reading it from the offered log was
rejected: an offer includes uncommitted entries, and an uncommitted removal proves nothing.

## The rules, and why one set was not enough

Our first design had one set of members, changed by one write. Each row is a way in which that loses a write. We found
them by reasoning, and `models/reconfiguration.pml` confirms each.

| Variant | The loss | States until spin finds it |
|---|---|---|
| `ANY_CONFIGURATION` | A rolled-back disk names the smaller set | 2,982 |
| `EARLY_PROMOTION` | C returns and commits with A before B has stored that. A is rolled back | 18,270 |
| `UNCONFIRMED_REMOVAL` | etcd changes its quorum when it applies a removal, not when it commits it. A lagging leader still counts C | 28,734 |
| `ALL_PARTICIPANTS_VOTE` | Only A has stored C's return. A formation makes C a voter, B crashes before it installs the seed, A is rolled back | 26,257 |
| `INHERITED_REMOVAL` | A configuration vanishes with a wiped disk, gets a sibling in the next generation, and returns with an old copy | 93,987 |

So there are two sets. A replica is a participant before it may vote and until after it cannot.

| The real rules | States | Result |
|---|---|---|
| 3 replicas, one removable, 4 configurations (the test) | 1,015,221 | Holds |
| 3 replicas, any removable (`-DFIRST_REMOVABLE=0`) | 10,471,721 | Holds |
| 5 replicas, two removable, bit-state hashing | 2,388,000, a small part | No error |

A first model with an explicit disk copy and two formations did not finish in 100 s. Letting a faulty disk take any
configuration ever committed is a stronger adversary, and needs no state for the copy. The model leaves out changes of
the count, and `recover`. In `supervisor_test`, 400 random schedules with long absences for each of 3 and 5 replicas
lost no entry; all served within 7.7 s of each round's end.

## What counts as absent

Our first rule, that the leader does not reach it, would have removed the follower of problem 1 and caused the same outage
after 10 s instead of 60. A replica is absent only if no voter reaches it.

## Results and costs

Real processes, at a load average of 120; before, each of these restarts waited for an operator.

| Replicas, gone | Until all have stored the removal | A minority restarts, until all serve (3 trials) |
|---|---|---|
| 3, 1 | 12.1 s | 1.1-1.6 s |
| 5, 1 | 10.9 s | 1.6-1.9 s |
| 5, 2 | 12.4 s | 1.2-1.6 s |

- A second restart within those 12 s still waits for the missing replica.
- A replica that was cut off from all others for 10 s has lost its vote. If another dies before it has rejoined, the
  directory waits, where it once had a quorum. Even a voter that has every write cannot then form a generation with the
  returned replica: it could be rolled back later, and form another with the dead one.
- A promotion waits for one more commit and one status poll. In the simulation the median recovery is 0.96 s and 0.92 s
  (3 and 5 replicas, 600 each); it was documented as 0.77 s and 0.59 s. Each replica reads the configuration ten times a second.
- Replicas that `recover` excluded may hold a configuration of only themselves, so their data must now be deleted.

## Changing the count

| Problem | Answer |
|---|---|
| After 3 to 5, two rolled-back disks can hold a whole earlier configuration | A formation also needs offers from a majority of `peer_addresses`. So the commands rewrite `replica.toml`, which is outside `data_dir`: before an addition, and after a removal. A rollback of that file too, on all those machines, is not covered |
| `init` discarded the authority's key, so no certificate could be added | It is kept in `keys/`. Any replica's key already gives full access. A second authority was rejected, because etcd would have to restart to trust it |
| An index is a position in `peer_addresses` and a name in a certificate | Only the last replicas are removed |

At first the leader finished every claimed removal. Between distant replicas it raced the voter that was admitting a restarted
replica, and all three rejoins of one run logged a failed call; etcd ignores a second pending change, which cost up to 2 s.
The leader now leaves such a claim alone for 2 s. The simulation had not shown it, because it only bounds the total time.

## etcd 3.5

It renamed `--experimental-backend-bbolt-freelist-type`, and has our value as its default. By the source of 3.5.16, an
unknown `ETCD_` variable is only a warning, so the setting is now a variable. 3.4 logs one line about it at each start.
No build of 3.5 was available, so this is not tested.
