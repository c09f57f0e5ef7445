# An unsigned history fences no stale replica

**Found by.** A model that read the manual, which stated it.

**Symptom.** The signing key is lost, and `restore` or `recover` runs with `--epoch-floor` alone. Stale replicas that form a quorum then serve every client, also those of the new history, until a
current replica reaches them.

**Why it stays.** A client would have to tell the two directories apart. Take run A: the operator has lost the key, restores machine M on purpose, and abandons the replicas S. Take run B: the operator runs the same command on M by mistake,
or a thief of the key file does, and S is the directory that is kept. M and S hold the same secrets in both runs, because the signing key was the only one that no replica has. So a client
that has talked to M, and then to S, has received the same messages in both. If it fences S in A, it fences the true directory in B, for every client, and nobody has a key to undo that.
That holds for any design whose clients trust nothing else, and is the reason for the signing key.

**The attempt.** [A check in the client](K1.md) needs no key, and was built: a device refused a directory whose epochs were lower. On real processes it locked devices out of the true directory after an
abandoned `restore`, and did not protect those that kept running.

**What closes it.** A new root of trust: a new signing key, in a new `network.toml` for every client. A network that has ever signed a history must take that step, because it refuses an unsigned one.

Stale replicas that only uninformed clients reach are a limit even with the key: [the proof](../decisions/signed-history.md#what-no-design-can-close) uses only equal inputs.
