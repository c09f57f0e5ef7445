# The replacement of a certificate disturbed commands, calls and shutdowns

**Found by** a model, as a tester, with about 2,000 random trials of restarts, copies and password changes on real processes.

| Fault | Cause | Fix |
|---|---|---|
| After `change_password` and a stop, the next process refused its first commands with `not_signed_in` or `superseded`, and then signed in | It restored a session that its resume was about to replace. The end of that session failed the waiting commands | If the record shows a password change, commands wait for the resume. Otherwise, as after `restore`, waiting account commands get `unavailable` |
| After `change_password` and the end of its input, either a snapshot could still dial through witnesses, or the device itself could not call without the directory | The process exited before it had sent the replacement, or before it had stored the grant | A graceful shutdown waits for one attempt of the replacement |
| A copied or moved state directory reported `superseded` for its own later login, and `not_signed_in` for one of its original | Its record kept the original's installation id | Each grant stores the id of the present location |

**Rejected.** Holding every account command until the first grant: during an outage, one `list_contacts` would delay the calls behind it.
Keeping the waiting requests for the new session: the contact book ignores the results of an ended session.

**Tests.** `CommandsAtTheStartWaitForTheReplacementAfterAPasswordChange`, `UnexpectedReplacementGivesWaitingCommandsNoFinalError`,
`ResumedCopyTellsItsOwnLaterLoginFromThatOfItsOriginal` and `test_shutdown_after_a_password_change_waits_for_the_new_certificate` failed before.

**Cost.** While a replacement is pending and the directory is silent, a shutdown or a call waits for the open attempt, up to 4.5 s.

## A ring during the replacement

A replacement starts only without a call, but the old session rang until the directory had granted it. That call then ended, with
`superseded` at the callee and `remote_restarted` at the caller.

**Fix.** No ring starts in the first 2 s of an attempt. The caller already repeats its invite when a callee's session ends during the setup, so the new session rings. After 2 s the witnesses
still have time to ring the old one. Ignoring invites instead would have missed a setup that began before the attempt.

**What remained**, [until the replacement got two steps](replacement-ends-late-call.md), was a grant that comes later than that. The device cannot tell a slow directory from a dead one, and must ring in an outage. Once the replacement has committed, the other end must end
the call, because a copy with the old certificate could be holding it: the two have the same key. While the replacement waits for its fence, calls to the device fail cleanly.

**Tests.** `CallThatArrivesDuringAReplacementRingsTheNewSession` was the expected failure. `DeviceRingsWhileTheReplacementOfItsCertificateIsUnanswered` guards the other side.
