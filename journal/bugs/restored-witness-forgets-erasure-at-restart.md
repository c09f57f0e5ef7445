# A restored witness forgot its notice at its next restart

**Fixed** (`AbsentMemberTest.RestoredMembersThatRestartBeforeTheDirectoryReturnsAreErased`). Found by an outside tester, a model, on real processes, in [an earlier fix](restored-witness-state-blocks-sign-ins.md).

## Symptom

While the directory was down, 17 members were restored from backups, started and restarted. After its return, every takeover was refused for 3 h 35 min.

## Cause

The discarded key, which signs the notice of its erasure, was kept only in memory. The wrong guess was that a restart before the first delivery is rare; an outage makes that window long.

## Fix

The key and its location stay in place of the table, until the peer has stored a new key. `witness` itself stays absent, so a password sign-in still states the erasure. A witness that has
lost only `witness` finds its key in the table in the same way.

## Cost

One small write at each start of such a peer.
