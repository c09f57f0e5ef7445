# A rolled-back machine that nobody reaches serves its past

**Found by.** A model that read the journal; a model, as a tester, then reproduced it.

**Symptom.** After `add-replicas`, machines that are rolled back with their `replica.toml` can hold a majority of the
earlier count, and form a directory without the newer writes.

**Cause.** The replica count is stored on those machines.

**Result.** Partly fixed: [sound replicas keep their data, and stop the stale ones on
contact](one-rolled-back-machine-replaces-quorum.md). The rest has no fix. Take a directory that never grew, and
restarts; and a snapshot of it that starts after it grew, while no added replica reaches it within 1 s. Disks,
configuration and received messages are equal, and the first must serve, so the second does. A clock cannot tell a
rollback from an outage, and clients cannot be trusted to stop a directory. Writes that the stale machine acknowledges
stay on its disk, but not in the directory.

Further evidence was looked for. `replica.toml`, `network.toml`, the keys and `runtime_dir` are all on the machine, and
a snapshot from before the addition has no trace of it. If only `data_dir` is rolled back, `peer_addresses` already makes
the formation wait. A [restore](one-restored-machine-replaces-quorum.md) is different, because a backup can come from
later, and is now checked. Two mitigations were not built:

- A longer wait after the machine's boot. By TCP's retransmission times, a caller whose packets were dropped can take 2 s
  to try again. It would lengthen every reboot of a single replica, and help only if the replica starts within a second of
  its network.
- A client could show the machine a signed configuration with a higher serial, which it cannot forge. That needs a new
  message, helps only after `sign-network`, and only once such a client arrives.

**A failed attempt in the client.** A device stores the epoch of its last grant, so I let it refuse, as `unavailable`, a resume
whose epoch is not higher. That needs no new message. Each row is one run on real processes, and shows the result of the device's
next `add_contact`.

| Directory | Device | Before | With the check |
|---|---|---|---|
| The rolled-back machine | Has resumed since the snapshot | Acknowledged, lost | Refused |
| | Has not | Acknowledged, lost | Acknowledged, lost |
| The true one again | Has resumed on the rolled-back machine only | Acknowledged | **Refused** |
| Replicas that [`recover` excluded](K3.md) | Has resumed since `recover` | Acknowledged, lost | Refused |
| | Has kept its session | Acknowledged, lost | Acknowledged, lost |
| After `recover` or `restore` | Resumes | Acknowledged | Acknowledged |
| The true one, after the operator has abandoned a mistaken `restore` | Has resumed on the restored machine | Acknowledged | **Refused** |

I did not keep it. It protects only some devices, and locks others out of the right directory, after the operator has followed the
manual: a device cannot tell which side of a fork will be kept. No other counter orders the sides either. Both raise generation numbers
and revisions, `remove-replicas` lowers the count, and a fork can sign serials. The history number orders only those of K3, and
falls in the last row and in [K8](K8.md).

**Test.** `ExpectedFailureIsolatedRolledBackMachineDoesNotServe`.

**Cost.** See that entry.

## Outcome

A [signed history](../decisions/signed-history.md) now orders the two sides, and a single replica no longer grows in place. The rolled-back machines acknowledge
nothing to a client that has the history, and stop at its first request. That entry proves that no design protects other clients.
`test_single_machine_rolled_back_to_before_its_growth_is_fenced` and `test_two_machines_rolled_back_to_before_an_addition_are_fenced` replace
the expected failure, which demanded that impossible part.
