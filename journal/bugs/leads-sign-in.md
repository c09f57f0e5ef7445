# Leads in the client's sign-in

Models suspected these from the code.

| Lead | Outcome |
|---|---|
| A `sign_out` during a resume never reaches the directory | Reproduced by `SignOutDuringAResumeRevokesCopiesOfTheState`. It now lets an open attempt finish, for up to 2 s. Without the directory, only a password change or a newer login revokes a copy |
| A grant is accepted after its deadline | Reproduced by `GrantThatArrivesDuringASuspendIsNotUsed`. The attempt now fails, and its retry asks again |
| The schedules have fewer steps than there are replicas | Reproduced, and [fixed](tunnelled-sign-in-retries-one-replica.md) |
| A retry ignores its retry-after after a disk wait | Gone with [the wait](disk-wait-stops-call-audio.md): the callback has the current time |
| A cancelled sign-in leaves tunnelled copies queued | They now expire at the attempt's deadline, and a later command waits for that attempt's reply. The network can always deliver a copy later; it carries its date, so it displaces no newer login |
| The renewal window uses the pool's size at sign-in | True by reading, and unchanged: it only spreads the load of a key rotation. Not run |
