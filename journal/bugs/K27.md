# Untested faults of etcd's mapped file, and damaged files outside data_dir

**Found by.** A model; the manual stated it as a limit.

**Symptom.** EIO in etcd's memory-mapped reads had no test. A damaged `replica.toml`, `network.toml` or key file stopped
its replica.

**Cause.** The disk mock intercepts only system calls. Those files are not replicated.

**The mapped file.** A failed read of a mapped page raises SIGBUS, as a read past a truncation does. With the leader's database
truncated, etcd died of SIGBUS, and the replica rejoined with every write; a real EIO was not injected.

**Fix for `network.toml`.** A replica takes only the signed configuration from it, and checks its keys against it. If the file cannot be
read or parsed at a start, the replica uses the copy of the last rotation step in its key file, whose signature confirms the
seeds. Before any rotation there is no copy, and the serial is 0. It then counts as a replica that has
[missed a configuration](replica-without-new-keys-serves.md), with the same reports and the same refusal of retired keys.

**Open.** The other replicas keep serving in each of these cases.

| Case | Why the replica still stops |
|---|---|
| The key file has a `previous_seed` | Only `network.toml` may record that `finish` has retired it |
| `network.toml` parses, but names other keys | That also describes an outdated key file, with leaked keys |
| The key file or a certificate | The replica stores no other copy, and cannot fetch one without its certificate. A copy in `data_dir` would put the keys into every snapshot of that volume, and a rollback would reinstate retired ones |
| `replica.toml` | It names `data_dir`, so nothing stored can be found. A copy beside it would hide an operator's typing error behind old settings, such as a replaced machine's address |

I built a prototype for each case, ran it once on real processes, and kept none.

| Prototype | Result |
|---|---|
| Start with the `previous_seed` | With a key file from before `finish`, a client signed in under the retired key |
| Start without it | That client had to fetch the new keys. But beside two replicas that were still at `begin`, both said `retired keys` and stopped serving |
| Treat other keys in `network.toml` as damage | With a key file from before a rotation, a client signed in under the retired key |
| A copy of the key file beside it, from the last start | The replica served with a zeroed key file, but exited if the keys had been rotated since. The certificates stay uncovered, and the secrets are in a second file, so the gain seemed too small |
| Such a copy of `replica.toml` | The replica served with a zeroed file, and also ignored an edit with a mistyped key, which must be an error |

**Test.** `test_etcd_whose_mapped_database_cannot_be_read_is_replaced` passes, at ff51f76 too.
`test_replica_with_a_damaged_file_needs_no_operator` and `test_replica_serves_and_reports_a_damaged_network_file` failed before the
fix. The first is still expected to fail for the key file.

**Cost.** One byte in the reply to `status`. Before any rotation, a seed that is damaged along with `network.toml` goes unnoticed:
that replica answers no client, and reports only that it needs both files.

## Outcome

Each of the six files now has a checksummed copy beside it (`replica/file_repair.cpp`). The earlier prototypes failed because they could not tell damage from an edit, and copied only at a start.

| Problem of a prototype | Answer |
|---|---|
| A mistyped key was ignored | Only a media error, an empty file, 16 zero bytes in a row, or other contents with the same `st_ctim` count as damage. UTF-16 has no such run. `st_mtim` would not do: `tar` sets it, to whole seconds |
| The copy was older than a rotation | A reload writes it before the keys take effect. A replica that loses an unloaded step has merely missed that step |
| The certificates stayed uncovered | The original is rewritten, so etcd reads it too |

The secrets are now in a second file of mode 0600, in the same directory. Still left to the operator: damage before the first start, a flipped bit after `chmod` or a move
to another disk until the next start or reload has renewed the copy, and a file together with its copy.

`test_replica_with_damaged_files_needs_no_operator` failed before the fix. `FileRepairTest` alters the copy to show a difference without a write; no test flips a bit on a device, or injects EIO here.
