# After a downgrade to 0.2, a second upgrade refused every device

**Fixed for resumes**, by [the same change](restore-of-upgrade-backup-blocks-resumes.md) and test. **Open for password sign-ins.** Found by an outside tester, a model, on real processes.

## Symptom and cause

0.2 leaves `runtime_dir/rosters`, so the second upgrade starts a history wait. The upgrade restarts the witnesses, so none has a lease and no roster can be proven the last. The wait refused every
resume and password sign-in for 3 h 35 min.

## What remains

The directory cannot tell how long 0.2 has run without trusting a wall clock, so password sign-ins wait [as after any such restore](../decisions/short-leases.md#what-remains). The changelog's
downgrade step says when the file may be deleted.
