# Suspected bugs in the client

Models suspected these, from the code or from one observation.

| Lead | Outcome |
|---|---|
| The audio stops for 9 s when UDP is blocked during a call | Reproduced, and [fixed](udp-blocked-during-call.md) |
| `reject` ends a connected call that both ends dialled | [Fixed earlier](redial-after-hang-up-gets-busy.md); `EndReasonTest.CrossedDialsCannotBeRejectedOnceConnected` passes |
| A restart during a password change leaves a copy of the state valid | Reproduced. [Fixed](copied-state-survives-password-change.md) after a lost request, and open after a `storage_failure` |
| A kill after a cancelled `sign_in` starts as that user | Reproduced. [Fixed](refused-sign-in-replaces-stored-session.md), unless the directory is unreachable too |
| After a kill during a repeated `sign_in`, the device starts signed out, with no event | Reproduced by `DeviceThatIsKilledBeforeItsRepeatedGrantReportsTheLostSession`. The replaced record now stays on disk while its event is deferred, so the start emits `superseded`. It needs the password, because the grant died with the process |
| A command after an invalid `sign_in` reaches the user of an earlier one that still retries | Reproduced, and [fixed](write-after-invalid-sign-in-reaches-retrying-user.md) |
| Without the directory, a blocked caller's error says that the callee "replied" | Reproduced by `ErrorWithoutTheDirectoryDoesNotShowThatTheCalleeIsOnline`. There is now one message. A modified client still sees the reply |

[leads-sign-in.md](leads-sign-in.md) has the six leads in `src/peer/session`.

## Seen once

| Lead | Outcome |
|---|---|
| A client whose only reachable supernode had 100 or 200 kbit/s of uplink failed every incoming call. At 400 kbit/s, calls worked | By reading, a call at the full rate did not fit such a relay's budget. With the low rate `SlowSupernodeTest` passes; it was not run without it, nor on real processes |
| Seven contacts were shown `offline` after their only supernode had been paused for 16 s | Reproduced and fixed. The supernode took its own pause for its clients' silence, and reported them at once. After a pause it now gives them 15 s. `PausedSupernodeTest` showed 6 and 7 contacts offline before. Only postponing the report left 2: the client's return cancelled it, and a comparison then detached the record |
| With supernodes of ff51f76, upgraded clients that need the tunnel [stayed stranded](tunnelled-client-stranded-after-rotation.md) after a key rotation | Cannot recur: those supernodes have an older wire version |
| A user who signs in again, and whose peer is killed before the new session is stored, starts signed out | By reading, the case of the kill in the table above. Not reproduced separately |
| One `get_status` had no reply in 8 s, at a load average of 70 | Not traced. It fits [a process without CPU time](K22.md) |
| After UDP became blocked during calls, two users were uncallable for 6 and 9 s, and one call had a gap of 3 s | Not reproduced. The times fit the [10 s before a client tries TCP](udp-block-leaves-idle-client-uncallable.md), and [a call's move to TCP](udp-blocked-during-call.md) |
