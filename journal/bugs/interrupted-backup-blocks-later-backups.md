# One interrupted backup made every later one fail

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After SIGTERM during the transfer, each `backup` to that path failed with "backup.partial exists
already".

**Cause.** The command could not tell a running backup's directory from an abandoned one.

**Fix.** A running backup locks that directory. A free one is reused, unless it holds files that no backup writes. The
manual's command also deletes a complete copy that an interrupted `tar` left. `backup` and `restore` now raise the
descriptor limit, as a replica does; that was suspected by reading, and not reproduced.

**Test.** `test_interrupted_backup_is_repeated` failed before the fix.
`test_backup_keeps_other_files_at_its_partial_path` guards the refusal.

**Cost.** None.
