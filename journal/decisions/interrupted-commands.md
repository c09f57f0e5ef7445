# Killing the operator's commands at every system call

The tests kill each command only at some calls of its main thread. A model ran a complete sweep once, at commit cf3e119. A ptrace
tracer counted, over all threads, each call that creates, writes, truncates, syncs, renames, removes or changes the mode of a file,
and sent SIGKILL before the Nth. For `recover` and `add-replicas` it counted socket sends too. After each kill the command was
repeated, and real replicas then had to serve with every acknowledged write. RocksDB's threads vary the count slightly.

| Command | Kills | The repetition |
|---|---|---|
| `init`, 3 replicas | 576 | Succeeds, or says to empty the directory |
| `import` into 3 replicas | 631 | Succeeds, or says that the import is complete (118) |
| `backup` | 195 | Succeeds or reports a complete backup, which was then restored |
| `restore --replace` | 210 | Succeeds. The old log and store stay in `replaced-N`, and epochs rise |
| `recover` | 39 | Succeeds, or says that the directory has a quorum |
| `add-replicas`, from 1 to 3 | 101 | Succeeds, and both replicas join |
| `rotate-keys`, each step | 24 | Succeeds, and a running replica accepts the files |
| `sign-network --replace-signing-key` | 18 | Succeeds, and a rotation follows |

No run broke anything. The first run of `recover` counted nine failures, because it accepted only the command's own "needs no
recovery". A repetition during the first one's formation gets a replica's "the directory has a quorum" instead, which is as true.
Those kills were repeated with the full check.

A kill keeps the page cache, so this says nothing about a power loss during a command. `test_interrupted_commands.py` gained
`test_init` and `test_rotate_keys`.
