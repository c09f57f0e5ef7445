# An upgrade from the packages of ff51f76

A model ran the changelog's steps once, with `dpkg` in an overlay of the root file system, in private mount, network and pid
namespaces. Processes ran as the packages' users, started with `setpriv`. There was no systemd, so `StateDirectory=` was imitated
with `chown`.

Before the upgrade, ff51f76 ran three replicas, the packaged supernode, a second supernode, three clients, and `echo_service`
built against `libcedarline0.1`. Two clients were in a call.

| Step | Result |
|---|---|
| The manual's backup, with the old program | Works |
| Stop the replicas, install three packages, start them | All serve after 3.0 s. The edited `supernode.conf` and `libcedarline0.1` stay |
| The running old clients | The call continues, nobody signs in again, and writes, presence and new calls work. Five contacts that were added after the backup are there |
| Restart the supernode as `cedarline-supernode` | It resumes its session. Of the replicas' files, it can read only `replica.toml` and `network.toml` |
| The old `echo_service` | Answers calls, also after a restart. Rebuilt, it uses `libcedarline0.2` and the same state directory |
| Restart a client as the new program | It resumes without a password |
| A whole key rotation | The call continues, and an old client places a new one |
| Downgrade by the manual's restore | **Failed**: the old program has no `--replace` |
| Downgrade with `data_dir` moved aside | The directory serves the backup. The supernode and a client sign in after the deletion of `session` |

The changelog now gives the second form of the downgrade.
