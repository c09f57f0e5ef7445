# One meaning for `superseded`

Found by a model, as a tester, in three ways.

- A party's process restarted in a call, and the other end reported `superseded`.
- A supernode whose state directory was restored from a snapshot exited for good, as if another device had signed in.
- A peer that was killed during its own repeated `sign_in` started signed out, without an event. The `superseded` event was deferred until the grant, and
  another write of the record erased it meanwhile. A graceful exit dropped the deferred event too.

## Cause

Each proof of a newer session stated only its epoch, and the directory used one code for five refusals.

## Fix

| Meaning | Now |
|---|---|
| A newer login of another device | `superseded` |
| This device's own newer login | No event |
| A void challenge | `challenge_expired`, which only the library sees |
| A resume whose counter has been used | `stale_state` |
| A device that a sign-out or a password change has revoked | `not_signed_in` |
| The other end of a call has resumed | `remote_restarted` |

Tickets, notices and refusals carry a *login tag* of 4 bytes: a constant for a resume, or else bits of the row's `owner_id`, which is a keyed hash. The row
needs no new field. The challenge tells the device its own tag. A session that its own login ends keeps its stored record, so if the process or the sign-in stops before the grant, the
resume is refused and reports the end. The deferred event, its timer and the prediction of epochs are deleted.

Putting the tag only in notices was rejected: a ticket in a presence record or an invite can arrive first. Letting an unattended peer ignore `superseded` at its
start was written and dropped: an automatic restart would displace a real newer login.

## Cost and limits

4 bytes in each ticket, and a watcher can tell a restart from a login. To the directory, a copy that resumes is a restart, so a call with the original ends with either
reason. A snapshot from before a password sign-in of the same machine equals another device, and a snapshot of a running process equals the original of a copy; both still get `superseded`.

## Tests

`LostGrantTest`, `RestartedPartyTest`, `SnapshotOfTheStateIsStaleAndNotSuperseded` and `test_supernode_that_is_restored_from_a_snapshot_serves_again`.

A related lead was true: a call that began during a validation kept the idle interval of up to an hour. `CallThatStartsDuringAValidationGetsTheIntervalOfACall` covers it.
