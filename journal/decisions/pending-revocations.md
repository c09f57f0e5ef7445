# Pending revocations

**Problem.** A sign-out was a request of the active session, sent for 4.5 s. Outside testers showed three ways to be without that session, or without the directory, when a login had to end:
[an outage](../bugs/sign-out-in-outage-never-revokes.md), [a switch of users at the start](../bugs/user-switch-at-start-revokes-nothing.md) and
[the minimum version](../bugs/outdated-sign-out-revokes-nothing.md). Each command succeeded, and a copy of the state directory still resumed.

**Decision.** The write that replaces a device record stores its revocation in the same file. It is sent, by this process or a later one, until the log shows that the device does not own the login.
`models/sign_outs.pml` checks that, and fails if an erasure suffices for `ok`, if the revocation has a write of its own, or if a replica replies without reading the result.

| What authenticates the revocation | Verdict |
|---|---|
| The session's secret | There may be no session. A copy's resume replaces it |
| The device secret, or the device key | Whoever reads the state directory after the sign-out could resume before the revocation arrives. The secret also ends with a key rotation |
| The resume token | Allows no resume, and outlasts rotations. But it was derived from a public key that a renewal shows on the path, and the nonce 0 |
| The token's inputs, with a secret nonce | Chosen. A login of version 0.3 has the nonce 0, and keeps its device key until the confirmation |

For that login, the first version stored a hash of the device secret, [which a rotation voided](../bugs/rotation-voids-sign-out-of-0.3-login.md).
A directory of version 0.3 confirms nothing. Accepting the reply to the session's own sign-out would serve only that order of upgrades, and that reply proves nothing after a copy's resume.

| Other choice | Reason |
|---|---|
| The replica proposes the existing `sign_out` for the session id that it reads | The application of the log is unchanged. If a resume intervenes, the client's retransmission repeats it |
| An active session still sends its own sign-out | The revocation costs a key exchange, and so waits for a sign-in slot, which can take minutes in a storm |
| A full disk erases the record, and then tries the write again | The erasure frees a block. The credentials go even if it does not. A file that holds an earlier revocation stays, since that one was acknowledged |
| Back-off up to 30 s, or 2 s with an unstored `invisible` | The user may sign in elsewhere next, and few revocations carry that choice |

**Cost.** Format 6 of the `session` file, which version 0.3 does not open. The user's numeric id stays in it until the confirmation. An exit waits for one attempt, up to 4.5 s in an outage.
