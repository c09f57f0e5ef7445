# The packaged supernode could read a replica's keys

**Found by.** A model, from reading the units.

**Symptom.** Code that ran in a supernode could read the keys of a replica on its host, if that replica was installed after the
supernode's start, or elsewhere than in `/var/lib/cedarline/replica`. It could always signal that replica.

**Cause.** Both services ran as `cedarline`, and `InaccessiblePaths=` hides only a directory that exists at the start.

**Fix.** The supernode runs as `cedarline-supernode`. `postinst` gives that user `account.toml`, which a running supernode has read
already. The state directory keeps its path. `StateDirectory=` changes its owner at the next start, as systemd.exec(5) specifies;
doing so in `postinst` would take it from the supernode that still runs.

**Test.** `test_supernode_has_its_own_user_who_takes_over_its_files` failed before the fix. The [upgrade run](../decisions/package-upgrade.md) used
the real `postinst` and users, but imitated `StateDirectory=`: the unit has not run under systemd.

**Cost.** A script that creates `account.toml` must name the new owner. A downgrade needs a `chown`.
