# A rolled-back machine that nobody reaches serves its past

**Found by.** A model that read the journal; a model, as a tester, then reproduced it.

**Symptom.** After `add-replicas`, machines that are rolled back with their `replica.toml` can hold a majority of the
earlier count, and form a directory without the newer writes.

**Cause.** The replica count is stored on those machines.

**Result.** Partly fixed: [sound replicas keep their data, and stop the stale ones on
contact](bug-one-rolled-back-machine-replaces-quorum.md). The rest has no fix. Take a directory that never grew, and
restarts; and a snapshot of it that starts after it grew, while no added replica reaches it within 1 s. Disks,
configuration and received messages are equal, and the first must serve, so the second does. A clock cannot tell a
rollback from an outage, and clients cannot be trusted to stop a directory. Writes that the stale machine acknowledges
stay on its disk, but not in the directory.

Further evidence was looked for. `replica.toml`, `network.toml`, the keys and `runtime_dir` are all on the machine, and
a snapshot from before the addition has no trace of it. If only `data_dir` is rolled back, `peer_addresses` already makes
the formation wait. A [restore](bug-one-restored-machine-replaces-quorum.md) is different, because a backup can come from
later, and is now checked. Two mitigations were not built:

- A longer wait after the machine's boot. By TCP's retransmission times, a caller whose packets were dropped can take 2 s
  to try again. It would lengthen every reboot of a single replica, and help only if the replica starts within a second of
  its network.
- A client could show the machine a signed configuration with a higher serial, which it cannot forge. That needs a new
  message, helps only after `sign-network`, and only once such a client arrives.

**Test.** `ExpectedFailureIsolatedRolledBackMachineDoesNotServe`.

**Cost.** See that entry.
