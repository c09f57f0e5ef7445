# The documented restore failed if `data/` was a mount point

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** `mv data data.TIME` failed after every replica had been stopped. If `data` was a symbolic link, it
succeeded, and the replica then ran on the system disk.

**Cause.** The procedure renamed `data_dir` itself.

**Fix.** `restore --replace` verifies the backup, and then moves `log/` and `store/` into `replaced-N` inside the
configured `data_dir`. The manual uses it, and stages backups in `data/`.

**Test.** Both cases of `test_documented_restore_keeps_the_data_on_its_volume`, which runs the manual's command,
failed before the fix.

**Cost.** None.
