# Suspected bugs in the client

Models suspected these, from the code or from one observation.

| Lead | Outcome |
|---|---|
| The audio stops for 9 s when UDP is blocked during a call | Reproduced, and [fixed](bug-udp-blocked-during-call.md) |
| `reject` ends a connected call that both ends dialled | [Fixed earlier](bug-redial-after-hang-up-gets-busy.md); `EndReasonTest.CrossedDialsCannotBeRejectedOnceConnected` passes |
| A restart during a password change leaves a copy of the state valid | Reproduced. [Fixed](bug-copied-state-survives-password-change.md) after a lost request, and open after a `storage_failure` |
| A kill after a cancelled `sign_in` starts as that user | Reproduced. [Fixed](bug-refused-sign-in-replaces-stored-session.md), unless the directory is unreachable too |

[leads-sign-in.md](leads-sign-in.md) has the six leads in `src/peer/session`.
