# Storing a sign-in in two steps

## Problem

A sign-in that was refused with `storage_failure` and then cancelled [could resume after a kill](../bugs/refused-sign-in-replaces-stored-session.md).
Three mechanisms narrowed that: a repeated sign-out of the grant, an erasure after a failed write, and a thread that withdrew the file. None
closed it, and that entry proves that some error must remain. It does not prove that the error must be this one.

## Options

| Option | After a badly timed kill |
|---|---|
| One write, withdrawn on cancellation (before) | The cancelled user is signed in |
| A provisional record, and a mark that is written after `ok` | Every kill within two syncs of `ok` costs the password, also on a sound disk. Not built: a script that signs in and kills the peer would fail by chance |
| A provisional record; then the sign-in is final, and `ok` waits for the mark until its deadline (chosen) | Only a disk that misses the deadline costs the password |

The third works because the decision and the reply need not be one step. A start never uses a provisional record, so
that record needs no secret, and the mark is simply the real record. The file's format is unchanged: a record with a user and no secret is provisional.
A command that arrives during the second write completes the sign-in first.

`models/enrollment.pml` checks that a refused sign-in never resumes, that `ok` never falls back to the previous user, and that an `ok` before
the deadline resumes. Each of its four weakened variants fails. It was written with the code, not before it.

## Gain and cost

The three mechanisms are deleted, with `StateStore::withdraw_record` and its five tests. A password sign-in syncs twice as often; a resume is unchanged.
A kill between a cancellation and the rewrite of the previous record now costs that user the password, which the withdrawal often avoided.
A sign-in whose process is suspended during the second write reports `ok` late, and validates its session at once.
