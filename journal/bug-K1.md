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

**Test.** `ExpectedFailureIsolatedRolledBackMachineDoesNotServe`.

**Cost.** See that entry.
