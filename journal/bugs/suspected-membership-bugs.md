# Suspected bugs of membership and packaging

Models suspected most of these from reading the code. Each figure is from one run, on four cores that also ran other tests.

## etcd may need over 60 s to start on a log of 2 GiB

Not reproduced. A separate etcd with 8.3 million revisions of 128 keys, in 2 GiB, answered 17 s after its start, and
19 s with the file out of the page cache. A machine that is three times slower would reach `member_stall_timeout`. No
replica was run with such a log.

## A long catch-up is quadratic

Real. One of three replicas was stopped, while `cedarline load` ran with `batch_interval_ms = 1`.

| Missed entries | Log | Time in `applying the log` |
|---|---|---|
| 25,000 | 7 MiB | 2.6 s |
| 100,000 | 27 MiB | 21 s |
| 300,000 | 80 MiB | 155 s |

The log is the history of one key, and etcd finds a revision by a linear search from the newest (`keyIndex.get`). At
that rate, with a larger `log_retention_mib`, a replica would read more slowly than new entries arrive.

The leader now keeps at most 200,000 entries for an absent replica, which otherwise downloads a checkpoint.
`RetainsALimitedEntryCountForAnAbsentReplica` failed before that. Since then, a download has the same limit,
and the read [is linear](quadratic-catch-up.md).

## Replacing the machine of a single replica leaves it waiting

Real, as a mistake in the manual, which said to copy the files without `data/`. The replica then reported "1 of 1 disks
are empty or damaged". With `data/` copied to the new address, it served every write. The procedure now says so.

## A snapshot may reuse the inode of a verified database

Real in a unit test, and not shown on real processes. If a snapshot was verified before its installation, `SnapshotGate`
went on trusting the inode of the replaced database. It now forgets deleted files.
`ClosesForASnapshotWithTheInodeOfADeletedDatabase` failed before that.

## A restarted replica stays a learner if a voter's `log/generation` hangs

A tester saw this, and it was reproduced for 100 s. The first write that hangs is that of the
configuration which admits the learner. By then two voters are left, and a promotion needed that configuration on both
disks. No write failed meanwhile, and the faulty replica's `/health` said `blocked` after 30 s.

The wait protects the return of a replica that was no participant. One that is still an initial voter has been a
participant throughout, so it is now promoted at once. `reconfiguration.pml` holds with that rule, and fails if being a
participant is enough (`PROMOTED_PARTICIPANT`). `RestartedReplicaVotesWhileAVoterCannotStoreConfigurations` failed before.
A replica that was removed as absent still waits, which is [K25](K25.md): a second fault before the first has rejoined.

## The services' sandbox

Neither point was run under systemd. Both follow from the units' text.

- `ProtectSystem=strict` makes a `data_dir` outside `/var/lib/cedarline` read-only. That is its purpose, so the manual
  now names `ReadWritePaths=`.
- A supernode ran as the replica's user. It now has [its own](supernode-runs-as-replica-user.md).

## Seen, and not traced

Neither has a test.

- On saturated cores, two removals of distant replicas stopped writes for about 50 s, while transfers of the leadership failed repeatedly. Six with spare CPU
  time stopped them for at most 13 s.
- etcd can panic with `failed to find local ID` in a replica that is leaving. No effect on the others was seen.
