# While the whole pool kept restarting, stopped users stayed online

Found by a model, as a tester, with a restart every 10 s. A regression of [the fix for one restart](bug-restarted-supernode-shows-clients-offline.md).

**Cause.** A member without a loaded partner reports no absence for 15 s, and no process lived that long.

**Fix.** Only clients outlast the restarts. One whose last two servers never sent a complete Check says so in its next
subscription, which ends the receiver's wait.

**Test.** `RestartTest.StoppedUserGoesOfflineWhileTheWholePoolKeepsRestarting` failed before. The tester's script prints `holds`, after 41 to 51 s.

**Cost.** An additive field. Any account can set it, and live users may then show as offline for seconds after a restart of the whole pool, as in ff51f76.
