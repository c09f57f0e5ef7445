# `restore` failed on a write-protected backup

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After `chmod -R a-w`, `restore` without root's rights failed with "Permission denied".

**Cause.** `fs::copy` gave the new directory the source's mode.

**Fix.** The directory is created with mode 0700, and each file gets 0600.

**Test.** `test_write_protected_backup_is_restored` failed before the fix.

**Cost.** None.
