# A pause was reported as `storage_failure`

Found by a model, as a tester. A peer that was stopped for 6 s while it wrote its session reported `storage_failure`.
With `--account-file` it exited.

**Cause.** The deadline passed while the writer thread could not run, and an unattended peer took every such error for
final.

**Fix.** [Commits](../decisions/durable-writes.md) detect a pause, and report `unavailable`. An unattended peer exits only if the
write itself failed, and retries after a slow one.

**Test.** `StateSync.PauseDuringACommitIsNoStorageFailure`, `test_unattended_peer_outlasts_a_slow_write`.

**Cost.** An unattended peer whose disk hangs keeps retrying.
