# A device's own later login supersedes its older state

**Found by** a model, as a tester, on real processes.

| Trigger | Result |
|---|---|
| An unattended supernode is restored from a snapshot, gets `stale_state`, signs in by password, and is restored from that snapshot again | It exits with status 3, which the packaged service does not restart: 4 of 4. Version 0.2 exits at the first restore |
| A repeated `sign_in` commits, fails with `storage_failure`, and the process stops before a retry succeeds | The next start reports `superseded` |
| A copy precedes both a restart and a `change_password` of its original | It gets `superseded`, not `not_signed_in` |

No session is wrongly kept or ended. The reason is wrong, and only an unattended peer acts on it. Its next start, without a restore, serves.

## Cause

A password sign-in draws a new device key, and a password change a new resume token. Both replace the row's `owner_id`, and nothing records
the previous one. The older state so sees what it would see after another device's login: a higher epoch and another owner.

## Options

| Option | Verdict |
|---|---|
| Keep the device key in a sign-in after `stale_state` | That sign-in must revoke the copy that has resumed, which may be stolen |
| An unattended peer ignores `superseded` at its start | [Rejected before](../decisions/login-tags.md): an automatic restart would displace a real newer login |
| Derive the next key from the previous one and the password | Each further restore needs a fresh key, and so a search of unbounded depth |
| An installation id that outlasts sign-ins, stored with the login's date. A refusal of the same id is `stale_state` | Closes all three. It changes the `session` file, the log command and the store, each with a conversion |

## Fix

The last option, with [certificates](../decisions/certificates.md). The id hashes a random seed, in a file of its own that a sign-out keeps, with the machine id and the path.
Without those two, a copy's login on another machine would count as its original's own, and an unattended original would displace it. The refusal is
`not_signed_in`, as after a password change: the directory does not record which of the two has revoked the state.

A process that is still running [recognizes its own cancelled `sign_in`](cancelled-sign-in-reports-superseded.md) by its login tag.

## Tests

`test_supernode_that_is_restored_twice_from_one_snapshot_serves_again` was an expected failure. `RestoredSessionTest` and `LostGrantTest` cover the other rows.
