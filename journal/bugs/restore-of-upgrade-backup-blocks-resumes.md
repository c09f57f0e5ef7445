# Sessions of 0.2 could not resume while a history waited for witnesses

**Fixed** (`RosterHandoverTest.SessionWithoutACertificateResumesDuringTheWaitButItsCopyDoesNot`). Found by an outside tester, a model, on real processes.

## Symptom

After a restore of the backup from before the upgrade, every resume was refused for 3 h 35 min, so no supernode served and no call worked.

## Cause

A session of 0.2 has no certificate, and its first resume starts a login. That took the path of a copy's replacement, which needs a fence.

## Fix

A row without an installation id has never had a certificate in this history. Its first resume replaces nothing, so it raises the epoch without a fence, and the witnesses get the floor with their next
update. Entries of earlier versions apply as before. `restores.pml -DLEGACY_SESSION` checks it, and fails with `ANY_RESUME_EXEMPT`.

## Cost

A certificate that only the lost history issued can ring through that history's rosters meanwhile. That is the stated limit for every resume after a `restore`.
